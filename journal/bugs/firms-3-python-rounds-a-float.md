# firms-3: Python booked a rounded float

**Found by** a model tester of the firms' interfaces.

**Symptom.** A deposit of `98765432109876.19` applied as `.20`.

**Cause.** The package's built-in codec skipped the check of numbers as they are written.

**Fix.** It applies that check. With an idempotency key the error is no rejection, as in [callers-1](callers-1-keyed-repeat-in-outdated-notation.md).

**Test.** `test_float_of_over_15_digits_is_refused` (python).

**Cost.** None.
