# refills-1: a refill of large objects does not finish under keyed writes (open)

**Found by** a model tester of the refill's fixes. It also occurs without them.

**Symptom.** 14 portfolios of about 1 MB got 20 keyed deposits or trades per second. A wiped replica could fetch 800 KB/s, or in one run 1.6 MB/s. All seven runs ended with it still `repairing`, after 132 to 226 s.
With seven replicas, it fetched 168 MB for a share of 22 MB. No call failed. With unkeyed deposits the refill took 24 s, and on a fast link 5 s.

**Cause.** Unknown. A mean of 190 KB per fetch suggests that whole objects are fetched repeatedly.

**Fix and test.** None was tried.
