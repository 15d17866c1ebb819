# refills-1: a refill of large objects did not finish under keyed writes

**Found by** a model tester of the refill's fixes. It also occurs without them.

**Symptom.** 14 portfolios of about 1 MB got 20 keyed deposits or trades per second. A wiped replica could fetch 800 KB/s, or in one run 1.6 MB/s. All seven runs ended with it still `repairing`, after 132 to 226 s.
With seven replicas, it fetched 168 MB for a share of 22 MB. No call failed. With unkeyed deposits the refill took 24 s, and on a fast link 5 s.

**Cause.** A trace of the replica's requests showed two.

1. A new worker has a timeout of 8 ms, and no limit on its requests for *copies*, which have all pages. Within 0.3 s it asked all six sources for the same objects, for tasks and persist jobs alike.
   Those requests cannot be withdrawn, and most were still queued after 80 s. Keyed calls and trades also read each portfolio's table of 1 MiB. These are the duplicate fetches of [K27](K27-stalled-repair.md).
2. A copy that arrived after its task had ended was discarded, unless it was superseded in a bucket with an open job. With only the first cause fixed, tasks fetched one portfolio ten times in 120 s.

**Fix.**

1. Each source has a `CopyWindow`, which starts at two unanswered copies. It grows by one per response while requests wait, and halves after a copy that took over 2 s, if a window of such copies exceeds 1 MiB.
   A waiting request is dropped if its version has arrived or is no longer needed. If its object is in transit, it moves to the end of the queue once.
   Timeouts run as if it had been sent, so a faulty source delays only requests to itself. At most every 400 ms, a request for a full window becomes a marker, whose response frees the slots of lost requests.
2. A late copy for a task or a checkpoint is verified and cached, like a timely one.

| Time to refill at 800 KB/s | Before | Only part 1 | Only part 2 | Both |
|---|---|---|---|---|
| Real processes, seven replicas | unfinished after 226 s | still `repairing` after 131 s | not run | 74 and 67 s |
| Real processes, four replicas | unfinished after 226 s | still `repairing` after 132 s | not run | 57 and 59 s |
| Simulated, seven replicas, four seeds | 124 to 146 s | 23 to 41 s | 122 to 146 s | 31 to 39 s |

With `wrong_object` and `slow` sources, seven replicas took 74 s, and on a fast link 5 s, as before. The control without a wipe stayed healthy.

**Cost.** On a new connection, the window needs eight round trips to grow from 2 to 512 copies. If every response takes over 2 s, a source sends about 1 MiB of copies per round trip.
Requests for changed pages have no such window.

**Tests.** `refill_of_large_objects_finishes_under_keyed_writes` and four of the six tests in `worker/tests/copy_window.rs` fail without the fix. The other two guard against stalls after lost requests and behind a silent source.
`prefetch_is_bounded_but_admits_an_older_task` now counts the admitted tasks' loads instead of their requests, with the same bounds.
