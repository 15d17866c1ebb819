# stress-6: rejected requests caused a false outage

**Found by** a model tester of overload and limits.

**Symptom.** With only requests for an absent portfolio, all answered at once, status said that none was finishing.

**Cause.** The monitor saw progress only in certified requests. A request that the order alone decides needs no certification.

**Fix.** Every ordered request that is not waiting for certification counts as finished.

**Test.** `requests_that_the_order_alone_decides_are_progress`.

**Cost.** None.
