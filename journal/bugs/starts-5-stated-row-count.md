# starts-5: a footer that showed missing rows was ignored

**Found by** a model tester of the import.

**Symptom.** Two portfolios with a collateral of 3000 imported with the footer `Total rows: 5`, `Total: 5 rows` or `Total of all accounts: 9000`.

**Cause.** An integer beside a word such as `rows` or `accounts` was discarded as a count or an identifier. A label was not read at all if the row had a sum in its column.

**Fix.** `table/footer.rs` compares a count of rows, records, entries or the file's own entities with the number of data rows, also if the row has a sum.
A number after `all` and a noun must be the sum or the row count. A count that includes the header is refused, since accepting it would hide one lost row.

**Tests.** `stated_row_count_is_compared_with_the_rows` and `date_or_other_measure_in_a_footer_is_not_the_sum` in margin/csv/tests/skipped_rows.rs.

**What remains.** A count of something else, such as `Total firms: 5`, or `Total accounts: 5` in positions.csv, is not checked. Neither is `Total lines: 5`, which may include titles.
If the row has a sum in its column, only the forms `5 rows` and `Total rows: 5` are checked. These cases belong to K8.
