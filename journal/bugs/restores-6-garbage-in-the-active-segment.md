# restores-6: garbage alone stopped checkpoints on nearly full disks

**Found by:** a model tester of the fixes to restores and the book.

**Symptom:** With 45 MB free beside stores of 300 MB, free space fell to 32 MiB and stayed there. Checkpoints stopped, and then admission.

**Cause:** Compaction considers only sealed segments. The garbage was in the active one, and a store without space writes nothing that would seal it.

**Fix:** With less than 128 MiB free, a pruning seals the active segment once it has over 4 MiB of garbage.

**Test:** `exhausted_store_frees_the_garbage_of_its_active_segment` (crates/selex-store).

**Cost:** On such a disk, segments can be as small as 4 MiB.
