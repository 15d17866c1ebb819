# searches-1: objects stay lost after intact stores are put back

**Open.** Found by a model tester of the loss detector's searches. It needs more than f faults.

**Symptom.** With separate workers, intact stores from before a failed write are put back right after the first rejection. Up to 26 of 40 objects keep failing with `ObjectLost` until a restart. No value was wrong.

**Cause, by reading.** A peer's query starts a lookup with `accepts_older_version = false`. The stable checkpoint changes, and a new lookup starts with `true`. The first lookup's `WorkerEvent::Absent` names only the version, so it ends the second, and the object enters `ListedObjects::absent`.

**Proposed fix.** `Absent` and `Present` repeat their `VersionSearch`, and the coordinator ignores an answer to a different search. There is no test yet.
