# restores-6: garbage alone stops checkpoints on nearly full disks

**Found by:** a model tester of the fixes to restores and the book.

**Symptom:** With 45 MB free beside stores of 300 MB, free space fell to 32 MiB and stayed there. Checkpoints stopped, and then admission.

**Cause:** Compaction considers only sealed segments. The garbage is in the active one, and a store without space writes nothing that would seal it.

**Not fixed.** A restart seals the segment. A fix would seal it once the disk is full and its garbage exceeds the threshold of compaction.

**Expected to fail:** `exhausted_store_frees_the_garbage_of_its_active_segment` (crates/selex-store).
