# last-1: the scrub's time limit fails a working replica with small objects

**Found by** a model tester of recent fixes, as a regression of objects-4.

**Symptom.** With 20,000 portfolios of 1 KB and reads of 1.5 ms, `scrub --replica 0 --timeout 1` failed after 19 s. The scrub needs 28 s.

**Cause.** The limit sums the objects' sizes, but the background pass charges each at least 16 KiB.

**Fix.** The limit and the background pass share that minimum.

**Test.** `time_limit_allows_a_random_read_for_each_small_object`. The tester's case failed after 19 s before the fix, and is verified after 28 s with it.

**Cost.** A faulty replica can hold `scrub --replica` for 8 ms per object: 4.5 hours with 2 million small ones.
