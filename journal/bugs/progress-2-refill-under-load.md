# progress-2: under write load, a refill saturated a limited link

**Found by** a model tester of progress, on real processes. Builds before the fix of [K27](K27-stalled-repair.md) have it too.

**Symptom.** With 200 portfolios of 200 KB and 20 deposits/s, a wiped replica behind 10 Mbit/s was still repairing after 238 s. The link had carried 295 MB for a share of about 20 MB.

**Cause.** Each write of an object that the replica lacked started a fetch of a *copy*, which has all pages. A later stable version superseded the entry, but its request stayed
queued. The response was then not stored, so the next version needed a copy too. That does not end if written bytes, counted in whole objects, exceed the link's rate.

**Fix.**

1. A copy is verified also after its acquisition has ended. If it was superseded, and its bucket was not released, it is written as the base of later versions. It completes no job.
2. An entry without a base skips a source while a copy of another version is queued there.
3. It also does so while the acquisition of an older version awaits that source, since a new worker has no evidence of a queue. The oldest acquisition repeats a lost request.

Other sources are still asked. Making the entry wait for the older fetch as a whole was rejected, because a faulty source could then delay a checkpoint.

| Simulated: 100 objects of 200 KB, 20 writes/s, 400 KB/s | Refill |
|---|---|
| No fix, only part 1, or only parts 2 and 3 | unfinished after 600 s |
| Parts 1 and 2 | 138 s |
| All parts, three seeds | 93 to 105 s |

On real processes, the tester's case took 52 and 54 s and about 65 MB, or 63 s with restarts of its sources. With the three parts disabled, it was unfinished after 118 s and 146 MB. With 400 portfolios of 40 KB, 40 deposits/s and
400 KB/s, it took 92 s, where the tester's run was unfinished after 239 s.

**What remained.** Several sources can each send a copy, so a refill transfers about three to five times its share. The inputs of tasks do not wait for other versions. With 12 objects of 1.2 MB at
400 KB/s, the simulated replica requested about 490 copies in its first 20 s, most of them for tasks. One of three seeds finished within 600 s. [K27](K27-stalled-repair.md#objects-that-take-seconds) has the fix.

**Cost.** A digest for each unanswered request for a copy, and writes of superseded versions, which a later prune deletes. A skipped source is asked in a later round, up to a timeout and a backoff later.

**Tests.** `refill_finishes_on_a_limited_link_under_write_load`, `superseded_copy_is_stored_unless_it_is_wrong_or_released` and
`unanswered_request_for_a_copy_delays_only_requests_to_its_source` show the fix. `lost_request_for_an_unavailable_copy_does_not_block_a_later_version` guards against a stall that part 3 could add.
