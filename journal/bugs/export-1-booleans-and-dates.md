# export-1: a name such as `true` had no prefix

**Found by:** a model tester.

**Symptom:** The export wrote it as a cell that a spreadsheet converts.

**Cause:** Only formulas and numbers were recognized.

**Fix:** Text whose words are all booleans, months, `AM` or `PM` gets the prefix too.

**Test:** `text_has_a_prefix_if_it_may_be_read_as_something_else` (margin/csv/src/export/rows.rs).

**Cost:** None.
