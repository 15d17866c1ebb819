# verdicts-1: an accepted write became a rejection after copies of a lost object were put back

**Found by** a model tester of the decisions on lost objects, on real processes. It takes more than f faults.

**Symptom.** Every copy of a portfolio was damaged, and a read was rejected. Two of four replicas then got their intact object stores back, and restarted. A deposit was accepted.
After a restart of all processes, the portfolio lacked it. Without that restart, replicas exited with contradictions.

**Cause.** A replica knows a loss only in memory, and took it as final. The two that still knew it voted that no correct replica could have executed the deposit, and f + 1 such votes
[decided](objects-7-equivocal-statements-of-a-loss.md) `ObjectLost`. The other two executed it, and their replies convinced the client.

**First fix.** That statement, `LossEvidence::LostBefore`, is a promise like the others: it is synced, and the voter counts no receipt until its deadline. A rejection needs f + 1 of them among
2f + 1 promises of replicas that never had a result, so the rest cannot certify one. A replica that knows a loss exits once a later request on the object has succeeded, and forgets the loss.
Before, it stored no further version of the object, and kept listing it as lost.

| Other option | Why not |
|---|---|
| Promises of all replicas | A request for a known loss would stop checkpoints while one replica is down |
| 2f + 1 times `LostBefore` | A liar's false progress turned rejections into `OutcomeLost`, and an existing test failed |
| A replica never uses a version that it has reported as missing | Within f faults, it reports versions that it fetches later |

**Test.** `replicas_that_know_a_loss_reject_no_write_that_others_execute_with_returned_copies` fails without the fix. The tester's script lost a deposit in 1 of 4 runs
before it, and passed 8 runs and 4 controls with it.

**Cost.** None within f faults. A request for a known loss waits for a write of `abort-votes`, and while a replica is down, all others must know the loss. Votes have a further kind of statement.

**Second fix.** One of the 2f + 1 voters could be a liar that had also sent the result. The fix of [recovery-1](recovery-1-restarted-replica-does-not-know-a-loss.md) replaced that quorum and `LostBefore`
by a list of losses in the replicated state. `accepted_write_of_a_returned_object_is_not_rejected_if_an_executor_denies_its_result` fails without it.
