# liars-1: one faulty leader kept the view timeout high

**Found by** a model tester of lying replicas, as a regression of the fix of ordering-7.

**Symptom.** After 15 s of slow log writes, a leader that ordered nothing for 1.4 s of each term halted ordering for 70 to 80% of the time, on fast disks.

**Cause.** Any long gap between finalizations restarted the timeout's decay interval of 1 s, and the correct leaders' terms together took less. Also,
the sample of the vote delay began with a replica's own nullify vote. A leader could cause that vote early, by reporting to one replica that it was
behind. In a unit test, that raised the replica's timeout from 80 ms to 8.4 s.

**Fix.** The timeout also decays after 16 timely views in a row, at most once a second. It then falls below the leader's delay, and the leader is
penalized. The sample begins only when 2f other replicas abandon the term. A first version required timely finalizations in three terms, and left nine
halts in one run, probably because a correct leader was still skipped.

**Test.** `faulty_leader_cannot_prevent_the_decay_of_the_view_timeout` and `self_report_to_one_replica_does_not_raise_its_view_timeout`. From 40 to
70 s after the recovery, the tester's case now has no halt and no failed call in three runs, nor in one where the leader lets its terms time out.

**Cost.** None measured. While such a leader is active, the timeout can halve as seldom as once per rotation.
