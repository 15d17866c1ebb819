# searches-2: successful searches use up the limit on searches

Found by a model tester of the loss detector's searches. It needs more than f faults, and is a regression of the fix of listing-3, before which the same objects were declared lost.

**Symptom.** All stores are put back from before failed writes of 600 objects. About 330 reads are accepted; the others wait, and checkpoints stop. Each restart of all replicas recovers 256 more objects.

**Cause.** A search that has found an older copy stays in `Round::searches` until the next stable checkpoint. At `MAX_SEARCH_COUNT` no further search opens, and the waiting requests prevent that checkpoint.

**Fix.** At the limit, a new search evicts one that checks no listing and has queried for 4 s plus two quorum delays. That can only delay a declaration of a loss.
Ending a search on `WorkerEvent::Present` would not suffice, by reading: a replica without a copy joins the searches of f + 1 others and gets no such event.

**Test.** `more_copies_from_before_failed_writes_are_found_than_one_query_can_name` failed without the fix. The tester's script, its control and its variant with a replica down pass.
