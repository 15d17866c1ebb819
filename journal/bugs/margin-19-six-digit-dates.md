# margin-19: an expiry of `241211` was read as November 2412

**Found by:** a model tester of the margin service.

**Symptom:** An expired contract imported.

**Cause:** Any six digits were a year and a month.

**Fix:** They are that only for years that start with 20. A date such as `24-01-31` also has the reading with the year first.

**Test:** `expiry_that_may_start_with_a_two_digit_year_is_refused` (margin/csv/tests/ambiguity.rs).

**Cost:** `19-03-27` is now ambiguous, and refused.
