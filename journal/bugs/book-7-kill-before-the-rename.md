# book-7: a kill just before a rename blocked the repeat of a command

**Found by** a model review of the command line.

**Symptom.** `PATH.partial` was "not left from an interrupted attempt".

**Cause.** Its marker was removed before the rename, and in any order during a clean-up.

**Fix.** The marker is removed last in both.

**Test.** `attempt_that_is_killed_just_before_its_rename_can_be_repeated` (replica).

**Cost.** A kill just after the rename leaves an empty file `INCOMPLETE` in a complete directory. Nothing reads it.
