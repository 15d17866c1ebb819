# recovery-2: an accepted write became a rejection, because `abort-votes` still listed a returned object

**Found by** a model tester of recent fixes, on real processes. It takes more than f faults twice, but no liar.

**Symptom.** Every copy of a portfolio was damaged, and a deposit was rejected. Before the next checkpoint, all replicas got their intact stores back, and restarted. A later write of the portfolio was accepted.
All processes were killed before its fingerprints were written, and another of its inputs was damaged. The portfolio was then served without the write, and a restore with the archive lacked it too.

**Cause.** After a failed write of a lost object, a replica [saves](leads-5-new-request-after-start.md) that it executes no later request on it. Nothing removed that entry when a copy returned.
So the executors voted `Unanswered` for a request that they had answered, and a block decided `ObjectLost`.

**Fix.** A worker's result of a request that names a listed object, at or after the entry's sequence, removes the entry. That result and all later ones wait until the removal is synced, like those of
requests that are listed as unanswered. The same holds for a speculative result. Imposed outcomes keep the entry. Using the entry only for the input that is lost now would not cover a second loss of the same object.

**Test.** `accepted_write_of_a_returned_object_is_not_rejected_after_a_second_loss` fails without the fix, with a contradiction. The tester's script lost the write in 4 of 4 runs without it.
With it, 6 runs and 2 controls reported the portfolio as lost, as documented for an accepted request that cannot be executed again.

**Cost.** None within f faults. One write of `abort-votes` delays a replica's first result with a returned copy. No format changes.

**What remains.** A replica that only counts receipts keeps its entry, which is still true of its own executions. So an executor that denies its result can cause a rejection, as in [keys-1](keys-1-denied-result-of-a-lost-object.md).
