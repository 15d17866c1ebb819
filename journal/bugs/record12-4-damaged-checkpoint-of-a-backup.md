# record12-4: an update does not repair a backup's damaged checkpoint

**Found by** a model tester of the final build. Release 0.5 has it too. The bug is open, and no fix was tried.

**Symptom.** After one inverted bit in `checkpoint.bin`, `backup --update --verify` exits with 1 and calls that file invalid. It repairs damaged object files.

**Cause.** `BackupWriter::open` needs that file, which also names the backup's cluster and its object files.

**Option.** Write a new backup beside it, and then replace it. That must not replace the backup of another cluster, which the damaged file can no longer rule out.

**Test.** `verifying_update_repairs_the_checkpoint` is the expected failure.
