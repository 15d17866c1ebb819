# pace-1: requests and checkpoints stopped after a loss if one coordinator alone had its receipts

**Found by** a model tester of recent fixes, on real processes. It takes more than f faults, and came with the fix of [objects-6](objects-6-rejection-with-a-lost-input.md).

**Symptom.** Declined or rejected transfers named portfolio 3. Before the next checkpoint, all workers and three coordinators restarted, and every copy of that portfolio was damaged.
In 3 of 6 clusters no checkpoint followed, reads of intact portfolios timed out, and the fourth replica was demoted for wrong object bytes. Only its restart ended that.

**Cause.** The three certified `OutcomeLost`, which loses the other portfolio of a transfer. The fourth still trusted the first outcome, and counts only a peer's first receipt, so it saw no
contradiction if two of them had been executors. It rebuilt the unchanged portfolio, and so never answered the search for it.

**Fix.** That of [objects-7](objects-7-equivocal-statements-of-a-loss.md) removed the cause. A block decides `OutcomeLost`, and a replica that trusts another outcome exits when it applies that block.

A request has only one decision, but a second loss can still turn its outcome into `OutcomeLost` on the replicas that restart. So a replica also counts those receipts from peers
that had sent another, and exits at f + 1. `replica_that_alone_has_a_recovered_success_exits_after_the_loss_of_its_object` fails without that.

**Test.** `cluster_continues_if_only_f_coordinators_keep_the_receipts_of_requests_that_changed_nothing`. Without that fix, the fourth replica keeps its outcome in the simulator too, but there
it ends with another state than the checkpoint's. On real processes, the tester's script stopped the third cluster of its first build again. With the fix, 8 clusters with declined transfers,
8 with rejected ones and 8 controls continued. So did 8 with another build that lacks the fix, so the script alone proves little.

**Cost.** None beyond that of objects-7.
