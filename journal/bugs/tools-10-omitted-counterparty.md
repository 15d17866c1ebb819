# tools-10: an export with an omitted counterparty did not import

**Found by:** a model tester of the operator's tools.

**Symptom:** After `restore --omit-lost-objects`, the import of the cluster's export failed.

**Cause:** A cleared lot's counterparty had to exist, also in an export.

**Fix:** An export's lot keeps the counterparty's number. Its row counts already detect a lost row of `portfolios.csv`.

**Test:** `export_imports_with_a_counterparty_that_a_restore_omitted` (margin/csv/tests/assumptions.rs).

**Cost:** None.
