# ordering-8: four wrong clocks of ten moved block time at a start

**Found by** a model tester of ordering.

**Symptom.** Four replicas whose clocks were a day ahead started first. Block time jumped by a day, and reservations ended.

**Cause.** A replica took the median of the first 2f + 1 clocks, which f + 1 decide.

**Fix.** If most of all clocks are right, the right time lies between two of the known ones: with seven of ten, the third and the fifth. If those are over 2 s apart,
a replica waits up to 5 s for further clocks. It then takes the earlier one, because block time can be moved forward by a restart, but not back.

**Test.** `minority_of_wrong_clocks_that_starts_first_does_not_move_block_time`.

**Cost.** Such a start takes up to 5 s longer. If three replicas of ten stay absent and three of the other clocks are behind, block time starts behind; that took four before.
