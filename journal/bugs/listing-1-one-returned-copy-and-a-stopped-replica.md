# listing-1: one returned copy and one stopped replica stop checkpoints

**Found by** a model tester of ordered losses, on real processes. It came with the fix of [recovery-1](recovery-1-restarted-replica-does-not-know-a-loss.md), and no release had it.

**Symptom.** One maintainer got its copy of a listed object back, the replica without a copy restarted, and another maintainer stopped. A call then had no answer, and no checkpoint followed for 55 s.

**Cause.** Neither quorum of f + 1 was reachable. One replica voted for the return, and one for the rejection. The restarted one did not vote, since its search needed 2f + 1 replicas without a copy.

**Fix.** A replica that has no copy 4 s after the first suspended request for an object votes `LossEvidence::Suspended`. A rejection of a suspended request is safe whatever its voters know.

| Other option | Why not |
|---|---|
| Vote `Unanswered` | It would still count after the entry's removal. With a liar's `ReceiptSeen`, the request would get `OutcomeLost` and lose its intact objects |
| Replicas with a copy vote too | No quorum needs them, and they could reject requests for an object that is returning |
| Fetch the copy | Its holder may be faulty and withhold it |

**Tests.** `request_is_answered_with_one_returned_copy_while_f_replicas_are_down` and `votes_on_a_suspended_request_do_not_count_after_the_removal_of_its_listing`.
On four real replicas, the tester's read and write are now rejected, and a checkpoint follows.

**Cost.** Votes have one more kind of evidence. If the holders of returned copies need over 4 s to find them, the others can reject a request that would have waited before.
