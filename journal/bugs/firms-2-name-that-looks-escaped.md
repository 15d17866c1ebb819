# firms-2: an export renamed `escaped:GSI Total`

**Found by** a model tester of the firms' interfaces.

**Symptom.** The import read it as `GSI Total`, or failed if that portfolio existed too.

**Cause.** The prefix of a totals label made the cell look escaped.

**Fix.** Every text that starts with `escaped:` is escaped, whether or not it needs a prefix.

**Test.** `every_text_is_restored_from_its_cell` (margin/csv).

**Cost.** None.
