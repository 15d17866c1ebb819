# margin-10: an unquoted `1,200` imported as 1

**Found by:** a model tester of the margin service.

**Symptom:** The row had one field too many, and the trade identifier 200.

**Cause:** Any number of empty surplus fields was accepted.

**Fix:** They are padding if the header and all rows have them. Otherwise the row must rule out a shift by itself.

**Test:** `row_that_an_unquoted_delimiter_may_have_shifted_is_refused` (margin/csv/tests/ambiguity.rs).
`changed_notation_imports_to_the_same_values_or_is_refused` (notation.rs) checks this and the other rules on seeded random notations; 6,000
seeds passed.

**Cost:** Some files with irregular trailing delimiters are refused.
