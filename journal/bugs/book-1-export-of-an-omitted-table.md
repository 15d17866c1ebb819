# book-1: an export dropped the mark of an omitted trade table

**Found by** a model review of the export.

**Symptom.** After `restore --omit-lost-objects`, an export and an import, a netted trade was booked again.

**Cause.** The export copied only a table's trades.

**Fix.** The manifest lists the root of each table with a recent mark, and the import marks that root.

**Test.** `trade_of_an_omitted_table_is_not_booked_again_after_an_export` (margin/csv/tests).

**Cost.** The 24 hours start again, and cover all of the portfolio's identifiers.
