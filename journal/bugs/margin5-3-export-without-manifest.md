# margin5-3: an export's CSV files imported as a new book

**Found by** a model tester of margins.

**Symptom.** After `cp export/*.csv`, the book had logic version 1 and no arrays: 22,993,460.50 instead of 24,609,935.90 or 44,976,084.00.

**Cause.** Only the manifest marked an export.

**Fix.** Without it, the two files that only an export writes and a `sort_index` in `prices.csv` are refused. A new book's `requirement` column may come from another model, so it cannot be compared. It gets a warning with the logic version, which covers the four main files of an export of 0.5.

**Test.** `export_without_its_manifest_is_refused`.

**Cost.** A new book that is made from an export must omit those files and that column.
