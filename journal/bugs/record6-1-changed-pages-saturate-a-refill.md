# record6-1: under keyed writes, changed pages saturated the link of a refill

**Found by** a model tester of the record of requests, on real processes. The fixes of [K27](K27-stalled-repair.md#objects-that-take-seconds) did not end it.

**Symptom.** With 100 portfolios of 50 KB and 37 keyed deposits/s, a wiped replica with a share of 3.8 MB behind 500 KB/s completed no bucket in 305 s.

**Cause.** A congested replica is suspected and executes little, so it fetches every changed page. The maintainer's lane allowed 512 acquisitions, and a superseded one freed its slot while
its request stayed queued. The link then carried obsolete versions, and repair's two fetches waited behind them.

**Fix.** The lane has a `FetchWindow`. It halves every 1.5 s while the queueing delay exceeds 1.5 s and an acquisition was superseded in the last 10 s. Otherwise it grows by a quarter. An entry that waits for it is superseded without a request.

- The delay is a median over the replicas, so on a fast link a slow or faulty minority cannot shrink the window. Three times the least round trip does not count.
- Acquisitions are superseded only while checkpoints become stable without this worker. If they need it, the window grows again.
- Inputs of tasks do not pass through the window. No timeout, choice of source or verification has changed.

| Real processes, the tester's script, sampled every 8 s | Before | After |
|---|---|---|
| Keyed deposits, 500 KB/s | 31 of 31 buckets incomplete after 153 s and 121 s | 16 s, three times |
| Trades, 500 KB/s | 56 s | 24 s, twice |
| Keyed, 350 KB/s | not run | 57 s |
| Keyed, 250 KB/s, with load for at most 60 s | 89 s | 57 s |
| Keyed, 250 KB/s | not run | 1 to 29 buckets incomplete from 32 s to the end at 121 s |
| Keyed, five times the state and the link, about 150 calls/s | not run | 24 s |
| Both, 100 MB/s, about 140 calls/s | not run | 8 s |
| Keyed, one replica stopped, all links at 500 KB/s | checkpoints 1 s old | the same |

**Rejected.** A window that followed only the latency gave the same times (16 s keyed, 24 and 32 s with trades), but would stay at its floor on a link with a long round trip.

**Cost.** After congestion, a full window needs about 3 s on a fast link to grow from 2 to 512. If checkpoints come to need the worker while the delay stays high, it needs up to 50 s.

**What remains.** If changed pages alone fill the link, the queue is bounded, but buckets lag by more than one checkpoint and count as incomplete. Only executing would need fewer bytes, and a suspected replica gets few tasks.
`store_base` still discards a late copy of a version that is not superseded. That costs one more fetch of the object, and was not needed for these results.

**Tests.** `queue_is_bounded_if_versions_change_faster_than_the_link_carries_them` has 933 queued requests after 60 s without the fix, and at most 28 from then on with it. `refill_finishes_if_changed_pages_nearly_fill_the_link`
takes 20 to 100 s for four seeds, none of which finishes in 150 s without the fix. `window_is_small_only_while_queued_acquisitions_are_superseded` and `neither_one_slow_replica_nor_a_long_round_trip_counts_as_a_queue` cover
the conditions. `refill_finishes_if_pages_change_faster_than_the_link_carries_them` is the expected failure.
Its link had 200 KB/s, at which two of four seeds finished before the fix of [refills-1](refills-1-large-objects-under-keyed-writes.md), and three with it, but unrelated changes decide whether the test's does. So it also runs at 150 KB/s, at which none does.

## Attempts at the remainder

None was adopted. All include the fix of refills-1. Attempts A to C were prototypes that always applied to the refilling replica.

- **A.** The replica also executes every write of its buckets.
- **B.** Its tasks acquire only shared objects, and otherwise use what is in memory.
- **C.** Both.
- **D.** A complete form of B. For 10 s after the `FetchWindow` has halved, a task's fetch waits 2 s, so that a stable checkpoint usually cancels the task first. Shared objects and persist jobs are exempt.

| Time to refill | No attempt | A | B | C | D |
|---|---|---|---|---|---|
| Real processes, keyed, 250 KB/s | unfinished after 123 s | unfinished after 123 s, no complete bucket | 25 s | 25 s, twice | 25 and 33 s |
| The same at 150 KB/s | not run | not run | not run | 58 s | 58 s |
| Simulated, 200 KB/s: seeds that finish in 150 s | 3 of 4 | 0 of 4 | not run | 4 of 4 | not run |
| The same at 175 KB/s | 0 of 4 | not run | not run | 1 of 4 | not run |
| The same at 150 KB/s | 0 of 4 | not run | not run | 0 of 4 | 0 of 1 |

So on real processes, the fetches of tasks keep the link saturated, and executing more gains nothing. D also shortened the case of refills-1 to 42 s, and passed all scenarios and 300 random seeds.

**Why D was rejected.** It makes calls fail if every executor has a saturated link. With one of four replicas stopped, all fetch links at 50 KB/s, and about 35 keyed deposits or trades per second:

| Three runs of 75 s each | Without D | With D |
|---|---|---|
| Calls that missed their timeout of 10 s | 0, 0, 0 | 0, 111, 9 |
| 90th percentile of the latency | 0.6, 0.4, 0.4 s | 0.6, 5.2, 1.8 s |
| Highest age of the stable checkpoint | 8, 14, 2 s | 14, 27, 30 s |

The first run with D had an earlier build of the same rule. At 120 KB/s, or at 70 KB/s without a stopped replica, no call failed.
A delay would have to apply only to tasks that other replicas can certify. Canceling an assigned task as soon as its request is certified might do that, and was not tried.

## The fix

A congested replica now [executes the writes of its buckets](../congested-refills.md), and the expected failure is a regular test.
