# recovery-1: a request for a lost object stops checkpoints while one replica is down and another has restarted

**Found by** a model tester of recent fixes, on real processes. It came with the fix of [verdicts-1](verdicts-1-returned-copy-of-a-lost-object.md). The loss takes more than f faults, and the stop then takes one.

**Symptom.** Every copy of a portfolio was damaged, and a read was rejected. The replica that stores no copy restarted, and all were healthy. Another replica was stopped. A read of the portfolio then had an unknown outcome,
no checkpoint followed, and `selex abort` refused, until the fourth replica returned. That happened in 3 of 3 runs, in none of 2 without the restart, and in none of 3 in which a maintainer restarted instead.

**Cause.** A rejection needed 2f + 1 promises, and a replica promised only if it knew the loss. It knew that only in memory. After a start, only maintainers searched for the object, and a later search needed answers from all replicas.

**Fix.** The replicated state [lists the lost objects](../../crates/selex-types/src/ordered_losses.rs). No replica executes a request on a listed object, so f + 1 votes can reject it, and a replica can
confirm a listed loss without the answers of all. The quorum of 2f + 1 promises is gone, which also closes verdicts-1.

| Other option | Why not |
|---|---|
| The restarted replica promises on f + 1 votes, learns the loss from peers, or keeps it on disk | The silent replica may have a returned copy, and its result and a liar's convince a client. The voters cannot tell that from this bug, so each would reject more accepted writes |
| The order alone rejects requests on a listed object | The first requests after a start with returned copies would be rejected, and a failed write makes such a copy outdated |
| One vote removes an entry | A liar could remove it, and then turn rejections into `OutcomeLost`, which loses intact objects |

**What failed on the way.**

- Replicas at first kept a loss in memory after its entry was removed. With a liar, their votes gave an accepted write `OutcomeLost`. They now clear it, and repair the bucket.
- Clearing it at the next tick let two replicas name different lost inputs in one rejection. It now precedes the block's tasks.
- Two more were found by reading. A queued task would have used the empty placeholder of a cleared loss as the object. And a replica with a returned copy could have computed another rejection, which `TaskMode::FailWithout` prevents.

**Tests.** `read_of_a_lost_object_is_rejected_while_a_replica_is_down_and_another_has_restarted` fails without the fix. The six scenarios after it in `loss_votes.rs` cover power losses, returned copies and false votes.
A random scenario lost two objects, and restarted replicas under load. It passed 400 seeds each with f replicas down, with f liars, and with returned copies. The oracle now accepts that a rejection names the
next lost input if a block had removed the listing of the first before the rejection.

On four real replicas, three runs each:

| After the loss | Before | With the fix |
|---|---|---|
| One replica restarts, and another stops | Unknown outcome after 15 s | Rejected in 0.2 to 1.1 s |
| Control: one stops | Rejected in 0.2 to 0.5 s | 0.4 to 0.5 s |
| All are killed, and three start | Unknown outcome after 15 s | Rejected 3.9 to 4.3 s after the start |
| Two get their intact stores back | Not run | A deposit succeeds and survives a restart of all; no replica exits |

**Cost.** None within f faults. State version 5, votes, and the messages between a coordinator and its workers have changed. Each listed object adds 24 bytes to a manifest.
If at most f running replicas know a loss while another is down, the first request for it waits 2 s.

**Continuous writes.** An object was listed only once a search had ended for its newest version, which writes without a pause [prevented](leads-5-new-request-after-start.md). A replica now also votes if only writes
without a receipt follow a lost version. Should one of them have a result after all, the listing only suspends later requests until its holders vote for the return.
`continuous_writes_of_a_lost_object_are_rejected_after_a_replica_stops` fails without that.

**Rejections from before the listing.** After a power loss, their tasks waited for a search that needed all replicas. They now start the search for the listed object, which goes back through the rejected writes.
`rejections_from_before_a_listing_stop_no_checkpoint_after_a_power_loss_without_one_replica` fails without that.

**What remains.** Requests that were ordered before the listing need the votes of all replicas, since a silent one may have a result. So do those for objects beyond the first 65,536, which needed only 2f + 1 before.

An attempt removed that limit. With 400,000 losses, the manifest had 9.6 MB, which exceeds the largest message between replicas, so no state sync could have sent it. Each block with a change also copied the list, which took 42 ms.
The losses would have to move into the buckets' tables. Evicting old entries does not help, since the next request for such an object precedes its new listing.

**Expected to fail:** `every_ordered_loss_suspends_later_requests`.
