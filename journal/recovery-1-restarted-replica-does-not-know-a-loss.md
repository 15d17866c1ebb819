# recovery-1: a request for a lost object stops checkpoints while one replica is down and another has restarted

**Found by** a model tester of recent fixes, on real processes. It came with the fix of [verdicts-1](verdicts-1-returned-copy-of-a-lost-object.md), and is open. The loss takes more than f faults, and the stop then takes one.

**Symptom.** Every copy of a portfolio was damaged, and a read was rejected. The replica that stores no copy restarted, and all were healthy. Another replica was stopped. A read of the portfolio then had an unknown outcome,
no checkpoint followed, and `selex abort` refused, until the fourth replica returned. That happened in 3 of 3 runs, in none of 2 without the restart, and in none of 3 in which a maintainer restarted instead.

**Cause.** A rejection needs 2f + 1 promises, and a replica promises only if it knows the loss. It knows that only in memory. After a start, only maintainers search for the object, and a later search needs answers from all replicas.

**Why it is open.** The fix of verdicts-1 stays, since that bug lost an accepted write. Neither option was built:

| Option | Difficulty |
|---|---|
| On f + 1 votes of `LostBefore`, a replica without a result promises `Unanswered` | A replica with a returned copy would promise too, and exit when its execution returns. It must first know that its workers lack the input |
| On such votes, or after a start, a replica learns the losses that f + 1 peers report | It would stop using a returned copy. The loss belongs in the replicated state, as verdicts-1 also needs |

**Expected to fail:** `read_of_a_lost_object_is_rejected_while_a_replica_is_down_and_another_has_restarted`.
