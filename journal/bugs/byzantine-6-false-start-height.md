# byzantine-6: a false start height made correct replicas count as faulty

**Found by** a model tester of faulty replicas.

**Symptom.** One replica reported the newest checkpoint as its start. In half of the samples, status showed two correct replicas as `repairing`.

**Cause.** Every replica had to be complete at the unverified start height of every other, in case that one had lost a substitute's copies.

**Fix.** A restarted replica now [restores those copies itself](K15-lost-copies-of-a-substitute.md), so the rule is gone, and a report decides only its sender's state.

**Test.** `false_start_height_changes_the_state_of_no_other_replica`.

**Cost.** None. A faulty replica could already make itself look healthy.
