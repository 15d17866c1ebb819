# margin5-4: an export of 0.5 after `dataset remove` lost the `tail_count`

**Found by** a model tester of margins.

**Symptom.** Its import needed no `--discard`, and the same arrays then gave 205,876.50 instead of 211,179.00.

**Cause.** A manifest of format 4 does not state that omission, which defaulted to false.

**Fix.** Such a manifest with logic version 3 and no arrays counts as omitting it.

**Test.** `earlier_export_of_logic_version_3_without_arrays_may_omit_a_tail_count`.

**Cost.** It needs `--discard tail-count` even if its cluster never had arrays.
