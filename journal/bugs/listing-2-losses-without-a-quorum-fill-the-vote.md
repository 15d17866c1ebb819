# listing-2: after many losses, known ones are never listed

**Found by** a model tester of ordered losses, on real processes. It came with the fix of [recovery-1](recovery-1-restarted-replica-does-not-know-a-loss.md), and no release had it.

**Symptom.** Of 1,500 lost portfolios, five were read and rejected. With one replica stopped, one of the same reads had no answer, and checkpoints stopped, in 3 of 3 runs.

**Cause.** A vote always named the lowest 256 unlisted losses. Those that fewer than 2f + 1 replicas know never get a quorum, and filled it.

**Fix.** `select_objects` takes the inputs of undecided requests first, oldest first, and then those of other requests in the log. The rest rotate every 2 s of block time.
Their order depends only on the identifier and that time, so replicas with different sets still name a common object together.

| Other option | Why not |
|---|---|
| A cursor on each replica | The leader keeps one vote per replica, and the cursors would rarely meet |
| Prefer what peers have voted | Two replicas would keep each other's statements without a quorum in their votes |

**Tests.** `voters_select_each_common_object_together_despite_many_without_a_quorum` and `requested_objects_are_selected_first`. On four real replicas, all five reads are now rejected with one replica down.

**Cost.** With over 256 losses, and votes that are over 2 s of block time apart, an object may be listed only once a request names it.

**Replayed votes.** The tester found by reading that a vote on objects named no listing. It is valid for 80 s, so a faulty leader can order it again.
Replayed `Lost` votes list a returned object again. That suspends only later requests, whose rejection changes nothing, and the holders vote for the return again.
Replayed `Returned` votes could remove the entry of a second loss, and a liar could then turn a rejection into `OutcomeLost`, which loses intact objects.
A first fix named the last request before the listing, which two listings share if no request is between them. The votes now name the height of the listing's block.
`replayed_return_loses_no_intact_object_after_a_second_loss_without_a_request` gives a transfer `OutcomeLost` with the first fix. It needs a faulty leader, so it was not run on real processes.
A listed object adds 24 bytes to a manifest, instead of 16.
