# objects-7: a liar makes correct replicas disagree about a request for a lost object

**Found by** a model review, with the test for the attempt in [objects-2](objects-2-lost-key-index.md), in the simulator only. It takes a lost object, which is more than f faults, and a liar.

**Symptom.** A write names a lost object. The liar tells some replicas that it may have had a result, and the others that it never had one. The former give `OutcomeLost` and the latter `ObjectLost`.
A replica that contradicts f + 1 receipts exits. With four replicas and two that get the first statement, these seeds of ten showed both outcomes:

| The request writes | Seeds |
|---|---|
| only the lost object | 9 |
| also an intact object, and one correct replica restarts while it is in flight | 10 |

In the first case neither outcome changes an intact portfolio. In the second, the replicas disagree on whether the intact object is lost. The simulator stops at the first contradiction,
so what follows was not observed.

**Cause.** Each replica decided from the statements that it had received, and nothing makes a faulty replica send the same one to all. A liar had two more such means: the last applied request
in its answer to a search, which let a replica reject a later request without any statement, and a receipt for only some peers.

**Fix.** The statements are now part of the signed votes that [decide an abort](../ordered-aborts.md), and the first block with a quorum decides. The thresholds are unchanged.
[The module](../../crates/selex-protocol/src/coordinator/tracker/loss_votes.rs) has the rules and their argument. These options were rejected by argument:

| Option | Why not |
|---|---|
| Another threshold | It only moves the case in which the liar decides, as objects-2 shows |
| Ignore up to f statements of a possible result | It turns an accepted write into a rejection, which was [keys-1](keys-1-denied-result-of-a-lost-object.md) |
| Keep the rejection without votes for a request that follows a known loss | Only some replicas may know that. It now needs f + 1 votes, so it still works while a replica is down |
| One request per vote, as for aborts | A block has four votes per replica, and every request for a lost object needs a decision |
| No promise, since `OutcomeLost` contradicts no result | A voter could certify the replaced result with one correct and one late false receipt, and vote for a checkpoint with it |

**Tests.** The scenarios in `loss_votes.rs`. These four fail without the fix, three with a contradiction and the last with stopped checkpoints:
`request_for_a_lost_object_has_one_outcome_despite_equivocal_statements`, `write_of_an_intact_object_has_one_outcome_despite_equivocal_statements_and_a_restart`,
`replicas_agree_under_load_despite_random_statements_and_restarts`, which also passed with 240 further seeds, and `request_has_one_outcome_if_only_one_correct_replica_knows_that_the_loss_preceded_it`.
`voter_certifies_no_replaced_result_with_the_late_receipt_of_a_liar` fails if a voter counts receipts during its promise, or those of the replaced result afterwards.
No test restarts a voter during its promise on purpose, and none has a liar on real processes.

**Cost.** None within f faults. An abort vote, and so a block with one, and `abort-votes` have new formats. A vote on a request that may have been executed needs a write of that file, and
receipts that arrive during it wait for its deadline: 5 s at first, and up to 80 s. In the simulator, with f = 1 and three seeds:

| | Before | After |
|---|---|---|
| One request for a known loss | 20 ms | 40 to 46 ms |
| 200 at once | 380 to 400 ms | 320 to 340 ms |
| The next answer after a power loss, behind 100 lost outcomes of one object | 6.3 to 7.3 s | 8.5 to 8.7 s |

**What it does not fix.** [objects-2](objects-2-lost-key-index.md) also needed other fingerprints. In [K13](leads-5-new-request-after-start.md) and the rest of keys-1, the correct replicas agree, but cannot know whether the request was executed.
