# audit-2: slow correct replicas kept faulty leaders from being skipped

**Found by** a model tester of earlier fixes, and reproduced in the agreement's simulated cluster.

**Symptom.** Three adjacent leaders of ten never proposed or nullified, and three correct replicas had log writes of 100 ms. 52% of the requests waited over 1 s, and up to 4.6 s.

**Cause.** A replica suspects at most f peers, and ranked a lag above a penalty. So the slow replicas were skipped, and the faulty leaders' terms timed out in each rotation.

**Fix.** A leader that does not lag, and whose terms have timed out twice since it last completed one, ranks above one that lags. 2% now wait over 1 s, and at most 1.5 s.
Ranking every penalty above a lag left 46%, since the slow leaders are penalized too. A single timeout is not enough, because a correct leader's stall would then let a
faulty, lagging one lead for 20 s.

**Test.** `slow_replicas_do_not_keep_failing_leaders_from_being_skipped`. The tester's script was not run again.

**Cost.** While over f leaders are faulty or slow, the slow ones lead. By reading, a faulty leader that also lags still ranks like them.
