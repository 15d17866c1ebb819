# margin-18: three statements of a unit were not checked

**Found by:** a model tester of the margin service.

**Symptom:** A `$` after the first 4 MiB, a `settled_profit` of `150.00` in cents, and `$` cells in a column `(EUR)` were misread.

**Cause:** The currency was decided from a sample, profits skipped the check for fractions, and a cell's unit hid its column's.

**Fix:** The import fails if the currency at the end is not the one it assumed. Only an export's profits may have fractions of a minor unit.
Both units are checked.

**Test:** `every_statement_of_a_unit_is_checked` (margin/csv/tests/ambiguity.rs).

**Cost:** None.
