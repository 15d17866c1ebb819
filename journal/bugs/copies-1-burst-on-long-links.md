# copies-1: a burst of trades timed out on long links

**Found by** a model tester of recent fixes, as a regression of the fix of [refills-1](refills-1-large-objects-under-keyed-writes.md). No release had it.

**Symptom.** With 0.8 s of delay between four replicas without standbys, 138 to 152 of 500 simultaneous trades missed a timeout of 10 s.

**Cause.** A source's window of copies at most doubled per round trip, however small the copies were.

**Fix.** A response raises the limit by one more per 100 ms of the least latency of any copy, up to as many of that source's largest copies as fill 1 MiB. All 500 trades then apply.

Taking the latency of each source alone failed `queued_requests_are_neither_repeated_nor_postponed`, in which all sources share one slow link.

**Test.** `limit_grows_faster_only_for_small_copies_on_a_long_link`.

**What remains.** The window still needs several round trips to grow, and a call without a fetch already takes 5.6 s. In the simulator, with 0.8 s of delay on the clients' links too, 500 simultaneous writes gave, with one seed:

| Writes | Timeouts at 10 s | Longest wait with a timeout of 30 s |
|---|---|---|
| Of one object each | 0 | 8.9 s |
| Of two objects, the first burst | 42 | 11.3 s |
| The same, if the worker has earlier had copies within 2 ms | 197 | 14.5 s |
| A second burst after those two cases | 0 and 70 | 9.2 and 10.7 s |

That round trip is five times the supported one, so no mechanism was added.

**Expected to fail:** `first_burst_of_fetches_meets_the_default_timeout_on_long_links`. With three seeds, 23 to 42 calls fail, and none of its control without fetches.
