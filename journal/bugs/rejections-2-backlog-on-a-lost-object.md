# rejections-2: a backlog on a lost object stops checkpoints if a replica fails meanwhile

**Found by** a model tester of recent fixes. It takes more than f faults. No answer was wrong.

**Symptom.** 100 keyed deposits find an object lost. After 27 rejections a replica is killed. The others get no answer, and no checkpoint follows until it returns.

**Cause,** by reading. Each write that was ordered before the listing leaves a version that needs its own search, which all replicas must answer.

**Not fixed,** and no fix was tried. Such a write is not suspended, so the absent replica may have executed it.

**Test.** `backlog_on_a_lost_object_is_rejected_although_a_replica_fails_meanwhile` is expected to fail.
