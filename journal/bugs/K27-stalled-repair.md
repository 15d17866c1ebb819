# K27: a repair stalled on a congested link, and after one

**Found by** the simulator's seed 1483, with the real agreement, on a commit that the [journal](../independent-check.md) does not name. That run was never
reproduced, so it may have had another cause. Seeds 7106245 and 7112316 show the same symptom on f1239bc9.

**Symptom.** One replica's link ran at a low speed, recovered, and then f other replicas stopped. 30 s later, that replica still lacked one bucket.

**Cause.** In both seeds, one fetch kept the bucket open. The slow link had queued its responses, and had raised the fetch timeout to its maximum of 10 s.

1. The worker ignored a response that came over 30 s after its request, also if it still needed the version.
2. It repeated the request only after a round through all sources, in which each worker of a stopped replica took a whole timeout. Only a delivered version
   lowers the timeout, and an acquisition never went below the timeout that it started with.
3. Looking for more of the kind showed a livelock. After a round of timeouts, an entry gave its part of the window to the next, as if its version were unavailable.
   That discarded its queued responses and added more requests. If an object took longer than the timeout, the link stayed full and delivered nothing useful.

State sync and the history's refill already accept late responses.

**Fix.**

1. An unanswered request is removed only if it is 30 s old and over 16,384 are open.
2. Demoted and suspected replicas are asked last, and each delays the next source by at most 400 ms. The round still lasts until their timeouts end, so
   a slow link gets no earlier repeats from that. A running acquisition follows a falling timeout.
3. A request counts as queued while its source answers earlier ones and no later one. It is not repeated, and its entry stays in the window. That ends when the
   link fails, the source is silent for twice its last latency, or no source has answered an earlier request for 60 s. A limit of 60 s per source failed the test, since the
   sources share the link. Other sources are still asked, so a faulty one cannot delay a fetch by more than a timeout per round.

| A wiped replica refills at 100 KB/s | Before | After |
|---|---|---|
| Real processes, f = 1, 12 portfolios of 1.2 MB, one run each. The old build takes 6 s without the limit | unfinished after 600 s and 60 MB | 178 s and 18 MB |
| Simulated, objects of 1.2 MB | unfinished after 900 s; without part 3, after 1,800 s | about 820 s |
| Simulated, objects of 2 MB | without part 3, no byte in 1,500 s | 2,145 s |

The simulated times are from before the limit of 60 s was added.

**Rejected.** Misses as latency samples would lower the timeout sooner, but they are small, so every source would send a large object. Ending a round when all but
the demoted replicas have missed would flood a slow replica that has the only copy.

**What remained**, until the [markers](#objects-that-take-seconds). Until its first response, a new worker cannot tell a slow link from a partition, and repeats its requests. Those responses cause most of the simulated
times above. A longer backoff would shorten them, and delay each recovery from a partition.

**Cost.** Up to 16,384 records per worker while a peer is silent. A request that is lost on an open link directly after a slow response is repeated up to 60 s later, unless
its source answers a later one. A faulty source can keep an entry in the window while no other replica has its version.

**Tests.** `repair_finishes_after_a_congested_link_while_replicas_are_stopped` runs both seeds, and `repair_finishes_on_a_link_on_which_every_fetch_times_out` shows
the livelock. The worker's tests do not depend on a seed: `response_counts_after_minutes_in_a_queue`, `avoided_sources_share_one_long_timeout`,
`source_that_timed_out_precedes_avoided_ones`, `running_acquisition_follows_a_decreasing_timeout` and `queued_requests_are_neither_repeated_nor_postponed`. Each fails without the fix.

## Objects that take seconds

**Symptom.** With 12 objects of 1.2 MB, 400 KB/s and 20 writes/s, a wiped replica [often did not finish](progress-2-refill-under-load.md). Looking for more of the kind showed that an outdated disk
did not finish either if most pages had changed, even with objects of 200 KB.

**Cause.** Each round, and each version that a task needed, asked every source for another copy. A delta from an old base is as large, and was discarded if it came after its version was superseded or its patch had timed out.

**Fix.**

1. A source gets a *marker* instead of a request if it has not answered one for that version, or one for that object that is overdue, or any for that object while the worker has no base. A marker asks for a version that does not exist.
   Its miss follows the earlier response unless that was lost, and releases the request. So no timeout has to tell a slow link from a partition. No message or timeout changes.
2. A delta of four pages or more is verified also after its acquisition has ended, and so is a patch that timed out. Like a copy, it becomes the base of the object's running acquisitions. If superseded, it is stored, and replaces an older cached version.

| Simulated refill at 20 writes/s, in seconds for each seed | Before | Markers only for copies | Both parts |
|---|---|---|---|
| Wiped, 12 objects of 1.2 MB, 400 KB/s | 593, and twice unfinished after 600 | 33, 29, 32 | 29, 26 |
| The same at 100 KB/s | three times unfinished | 528, 381, 526 | not run |
| Wiped, 60 objects of 1.2 MB, 400 KB/s | three times unfinished | 173, 186, 218 | not run |
| Wiped, 100 objects of 200 KB, 400 KB/s | 105, 103, 93 | 64, 60, 60 | 59 |
| Outdated, 12 objects of 1.2 MB, 400 KB/s | not run | unfinished after 300 | 160, 150 |
| Outdated, 100 objects of 200 KB, 400 KB/s | not run | unfinished after 300 | 150 |

On real processes, the first case was unfinished after 261 s and 104 MB before. With markers only for copies it took 68 and 76 s, and 96 to 124 s with restarts or a pause of sources, or resets of connections.
With both parts it took 90 s and 30 MB, 136 s with restarts, and 165 s with a lying source (one run each). The outdated disk was shown only in the simulator: after real trades and transfers, the replica had under 2 MB to fetch.

**Cost.** A deferred request takes one more round trip. A marker makes its source load the object, and a late delta can make the worker load its base. A mismatch is not reported if the base has changed since the request.

**What remains.** Each source can still send one copy. Asking only one source was rejected, because a faulty one could then delay tasks and checkpoints.

**Tests.** `refill_finishes_under_write_load_if_one_object_takes_seconds` was the expected failure, and `refill_of_an_outdated_disk_finishes_under_write_load` is new. The worker's
`each_source_is_asked_for_one_copy_until_it_responds` and the three tests after it cover markers, lost requests and a faulty source. All fail without the fix, except that for a lost request, which guards against a new stall.

## Duplicate fetches

The window of [refills-1](refills-1-large-objects-under-keyed-writes.md) keeps requests for copies at the requester, which drops them when another source has delivered. It removes most duplicates of a new worker.

| Simulated refill at 20 writes/s | Without the window | With it |
|---|---|---|
| Wiped, seven replicas, keyed, 42 objects of 1 MB, four seeds: fetched bytes as a multiple of the share | 11.9 to 14.1 | 2.9 to 3.7 |
| Wiped, 100 objects of 200 KB | 49 s, 17 MB | 39 s, 13 MB |
| Wiped, 12 objects of 1.2 MB | 29 s, 10 MB | 28 s, 10 MB |
| Outdated, 100 objects of 200 KB | 104 s, 38 MB | 82 s, 30 MB |
| Outdated, 12 objects of 1.2 MB | 147 s, 57 MB | 162 s, 63 MB |

The last four rows have one seed each, and a first version of the window without the caching of late copies.

**Rejected.** Ending an acquisition that nothing needs at its next timeout, instead of at the end of its round, gave 2.6 to 4.2 times the share, and 74 s on real processes both with and without it.

**What remains.** A source with a free window still sends a duplicate after a timeout, tasks fetch objects outside the share, and large deltas have no window.
`refill_on_a_slow_link_fetches_little_more_than_its_share` is the expected failure.

## A window for large deltas

The fix of [entry-1](entry-1-unrequested-replies.md) changed the simulator's random draws, and `refill_of_an_outdated_disk_finishes_under_write_load` failed. It had passed by chance:
of seeds 1 to 80, 25 missed its 240 s before that fix and 23 after it. With a longer limit, 16 seeds all finished, the slowest in about 355 s.

Requests for deltas now use a source's window from its first delta of over 350 KB that takes over 2 s, until one takes under 400 ms. Then 1 of the 80 seeds fails (22), which is not explained.
This was the only option tried, and slow links were not tested with real processes.

A later review kept the window, since [appended entries](../appended-entries.md) shrink only the deltas of tables. All 80 seeds passed by then, but other changes had altered the simulator's draws, so seed 22 is still not explained.
One weakness remains: any fast delta ends the limit, even a small one, and the window itself makes deltas fast.

## One source at a time

A refill now [asks one source for each object](../congested-refills.md), and the expected failure is a regular test.
