# delays-3: no call was ordered for up to 32 s after slow log writes had ended

**Found by** a model tester of the ordering delay, as a regression of the fix of [ordering-7](ordering-7-slow-log.md#the-remainders).

**Symptom.** After six log writes of 5 s on every replica, calls failed for another 19 s.

**Cause.** Leaders dated their blocks ahead by the second longest of six writes, and a failed term has few writes to replace those. Voters waited for such a block, or refused it and then
waited for a view timeout that the slow votes had raised.

**Fix.** The estimate is at most 32 times the latest write, so one fast write ends it. The peers' slow votes add at most 1.5 s, as a link would. A leader withdraws a block that is
further ahead than its new estimate. If the view timeout is over 2 s, voters abandon a term at once when its block is withdrawn or refused for its time. Shorter timeouts still run out,
since they must raise the permitted age of a block.

**Test.** `calls_are_accepted_directly_after_a_few_slow_log_writes` and `calls_are_accepted_directly_after_many_slow_log_writes`. In the simulator, calls failed for 4 to 40 s after 2 to 24
writes of 8 s. With that fix they failed for no time after up to 12 writes, and for 6.25 s after 20 to 23.

**The remainder.** If the last slow write was the leader's vote, no replica wrote again before the block's time, so none learned of the recovery. Leaders now
[date no block ahead](ordering-7-slow-log.md#writes-of-over-125-s), which removes the estimate and the withdrawal. No call fails after 20 to 23 writes either.
