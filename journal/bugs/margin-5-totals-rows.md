# margin-5, reports-5: totals became portfolios, and positions became totals

**Found by:** model testers of the margin service and of reported problems.

**Symptom:** `Total GSI` doubled the collateral. Positions in a stock `TOTAL` were dropped.

**Cause:** A row was a total if its first cell was one of four labels, and only the first such row was checked.

**Fix:** A row is skipped only if it cannot be data: it has a label and names nothing else. Every such row must equal the sum. Any other row
that defines a name with such a label is refused, and in the positions it is data.

**Test:** `row_is_a_total_only_if_it_cannot_be_data`, `positions_in_a_stock_named_total_are_imported` (margin/csv/tests/ambiguity.rs).

**Cost:** A new book's portfolio `Total Return` needs a `'` in `portfolios.csv`. Earlier exports import without it.
