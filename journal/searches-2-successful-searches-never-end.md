# searches-2: successful searches use up the limit on searches

**Open.** Found by a model tester of the loss detector's searches. It needs more than f faults, and is a regression of the fix of listing-3, before which the same objects were declared lost.

**Symptom.** All stores are put back from before failed writes of 600 objects. About 330 reads are accepted; the others wait, and checkpoints stop. Each restart of all replicas recovers 256 more objects.

**Cause.** A search that has found an older copy stays in `Round::searches` until the next stable checkpoint. At `MAX_SEARCH_COUNT` no further search opens, and the waiting requests prevent that checkpoint.

**Proposed fix.** At the limit, a new search evicts an old one that checks no listing. Ending a search on `WorkerEvent::Present` would not suffice, by reading: a replica without a copy joins the searches of f + 1 others and gets no such event. There is no test yet.
