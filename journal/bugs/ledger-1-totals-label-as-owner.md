# ledger-1: a totals label in the owner column became a firm

**Found by:** a model tester of the fixes to the book.

**Symptom:** `Total,ALL,43000000.00` under `firm,account,collateral` doubled the collateral. The fix of margin-5 introduced it.

**Cause:** Only the portfolio's cell was checked for a label.

**Fix:** A label is also refused where it would register a firm, and a bare one as a row's first value in any column.

**Test:** `row_is_a_total_only_if_it_cannot_be_data` (margin/csv/tests/ambiguity.rs).

**Cost:** A firm named `Total` needs a `'` or a `clients.csv`.
