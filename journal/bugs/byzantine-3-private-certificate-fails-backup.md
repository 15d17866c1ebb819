# byzantine-3: a private certificate made backups and exports fail

**Found by** a model tester of faulty replicas.

**Symptom.** Under load, `backup`, `export`, `deficits` and `settle` all failed after 30 s.

**Cause.** They took the highest checkpoint of any one replica. Only the faulty replica had it, and it sent one byte every 2 s.

**Fix.** The command tries the f + 1 highest offers in turn, of which one is from a correct replica. During a download it asks every replica each second whether it has the checkpoint, and
moves on once 2f + 1 do not. That request also keeps the tables on replicas that are not in use. An offer must now have f + 1 holders too, not only 2f + 1 votes.

**Test.** `backup_skips_a_checkpoint_that_only_faulty_replicas_have` (operations).

**Cost.** One small query per replica and second.
