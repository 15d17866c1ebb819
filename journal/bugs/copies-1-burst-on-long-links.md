# copies-1: a burst of trades timed out on long links

**Found by** a model tester of recent fixes, as a regression of the fix of [refills-1](refills-1-large-objects-under-keyed-writes.md). No release had it.

**Symptom.** With 0.8 s of delay between four replicas without standbys, 138 to 152 of 500 simultaneous trades missed a timeout of 10 s.

**Cause.** A source's window of copies at most doubled per round trip, however small the copies were.

**Fix.** A response raises the limit by one more per 100 ms of the least latency of any copy, up to as many of that source's largest copies as fill 1 MiB. All 500 trades then apply.

Taking the latency of each source alone failed `queued_requests_are_neither_repeated_nor_postponed`, in which all sources share one slow link.

**Test.** `limit_grows_faster_only_for_small_copies_on_a_long_link`.

**What remains,** by reading. A worker that has once had a copy within 100 ms, or a large one from that source, still needs eight round trips for 512 copies.
