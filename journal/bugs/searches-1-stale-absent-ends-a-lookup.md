# searches-1: objects stay lost after intact stores are put back

Found by a model tester of the loss detector's searches. It needs more than f faults.

**Symptom.** With separate workers, intact stores from before a failed write are put back right after the first rejection. Up to 26 of 40 objects keep failing with `ObjectLost` until a restart. No value was wrong.

**Cause, by reading.** A peer's query starts a lookup with `accepts_older_version = false`. The stable checkpoint changes, and a new lookup starts with `true`. The first lookup's `WorkerEvent::Absent` names only the version, so it ends the second, and the object enters `ListedObjects::absent`.

**Fix.** `Absent` repeats its `VersionSearch`, and the coordinator ignores an answer to a different search. That changes a worker's message in wire 5.

`Present` need not name its search. Unlike `Absent`, it states the same for each: the version is empty, or the worker has read and verified a stored copy. A version has one digest, and the event counts only while a search checks that version's listing.
So a late event equals a timely one whose copy is damaged afterwards. `every_kind_of_search_reports_only_a_verified_copy_as_present` tests each kind. Copies in memory were the exception, until [returns-4](returns-4-return-rests-on-a-cached-copy.md).

**Test.** `answer_to_an_earlier_search_does_not_end_one_that_accepts_older_versions` failed without the fix. The tester's script and its control pass.
