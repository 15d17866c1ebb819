# byzantine-5: a leader that repeated its parent caused a false outage

**Found by** a model tester of faulty replicas.

**Symptom.** In each term of one faulty leader of an idle cluster, status said OUTAGE, and `/readyz` failed on all correct replicas.

**Cause.** Voters accepted any repeat of the parent. Such views finish without a block, so no timeout expired.

**Fix.** A voter abstains from a repeat of a block that it has delivered, unless the epoch or the voting limit allows no child. The term times out, and the leader is skipped.
A leader could raise the same alarm by dating its blocks 2 s back, so the monitor now counts from a block's arrival, for blocks up to 4 s old.

**Test.** `idle_leaders_that_repeat_the_parent_are_skipped` (agreement), `backdated_block_is_progress` (protocol).

**Cost.** A replica that applies blocks 2 to 4 s late no longer reports an outage.
