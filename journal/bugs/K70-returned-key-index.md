# K70: a lost outcome gets two digests if its key index returns

**Found by** a model review, and reproduced in the simulator. It takes more than f faults, and then a further event.

**Steps.** A keyed write is accepted. Its object and its node of the key index are lost, all replicas restart, and a block gives it `OutcomeLost`. The node's copy returns before the next stable checkpoint, and coordinators restart again.

**Symptom,** with four replicas and one seed. If one or two restart, nothing differs. If three do, the fourth has another checkpoint root, for which a replica stops until its data directory is emptied.
If all do, they state another digest for the node. No reply changes. By reading, the same holds if the node is lost only after the decision.

**Cause.** `OutcomeLost` marks the key if the worker has the node, and otherwise gives the node `Digest::LOST`. The order does not decide which.

| Design | Result |
|---|---|
| Always lose the node | Built. It passed this bug's test, and failed `lost_outcome_does_not_spread_through_the_key_index`: an intact node is lost in the common case, and with it the other keys in it |
| Never change the node | Not built. The key could then be used for another operation, which a restore would reject |
| Lose the node only once a block has listed it | Not built. A liar's receipt for a later write prevents the listing, which would then stop checkpoints |
| Take the outcome from [the stored record](fixes4-4-restart-replaces-archived-history.md) | Not built for decided requests. A replica whose record differs from its peers' would exit at each start |
| A second vote of all replicas decides that the node is lost | Not built. It needs a revision, a kind of evidence that the first votes cannot replay, and promises that cover imposed results |

**Fix,** in two parts.

- From revision 5 on, the deciding block also decides whether the node is lost: it is if f + 1 votes name a node of the key index, as for a rejection. A voter names such a node first, and delays its vote during a search for one.
  A recovery that fails loses the node too, as one that succeeds does.
- If the node is lost only after the votes, its digest still changes. A replica that gets f + 1 receipts with another digest now restarts and computes the outcome again, as it already did for another result. That needs no revision.

**Tests.** `lost_outcome_keeps_its_digests_after_the_return_of_its_key_index` fails without the first part. Without the second, a replica stops with another root in
`replica_that_alone_has_marked_a_key_exits_after_the_loss_of_its_key_index`. Neither was tried with real processes.

**Cost.** A further task mode. If a node is slow to fetch and not lost, the vote on a request with another lost input waits for up to 6 s and two quorum delays.

**What remains.** A node that is lost after the votes, and a returned one under revision 4, still get two digests, so the archiver can replace files.

**Expected to fail:** `lost_outcome_of_revision_4_keeps_its_digests_after_the_return_of_its_key_index`.
