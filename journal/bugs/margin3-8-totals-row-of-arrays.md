# margin3-8: only `profit_1` of the arrays' totals row was verified

**Found by** a model tester of the import and of uploads.

**Symptom.** A lost row passed if its first profit was 0.

**Cause.** A file had one verified sum.

**Fix.** Each column of the series has one.

**Test.** `totals_row_is_verified_and_skipped`.

**Cost.** One addition for each profit.
