# fixes8-2: a one-off run of a cloned archive claimed an archiver that it did not attach

**Found by** a model tester of [runbooks3-4's fix](runbooks3-4-clones-of-an-archive.md), which caused it.

**Symptom.** After a clone had advanced their identifier, `archive --until-sequence N` said that the archive was a new archiver, and exited with 0. Its advice to detach the old identifier would have left none.

**Cause.** The archive got a new identifier, and a one-off run attaches none.

**Fix.** The run fails, and names the command that attaches the archive.

**Test.** `one_off_run_of_a_block_level_clone_fails_since_it_attaches_none`.
