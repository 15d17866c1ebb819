# ordering-7: slow log writes stopped ordering

**Found by** a model tester of ordering.

**Symptom.** With one replica of four down and log writes of 2.5 s on another, no request was accepted in 150 s. Writes of 0.8 s on all four had
nearly the same effect.

**Cause.** The view timeout ended at 2 s, so each term was nullified before the slow votes left. A slow leader's block was also over 2 s old when its
vote arrived, so voters refused it.

**Fix.** Each replica measures how long the votes take that end a term, and its own writes. After two slow samples in a row, the timeout rises to six
times the lesser, without a limit. It no longer decays while finalizations need it. A leader with a slow log dates its block later by the excess of
its vote's wait over 1.5 s.

Two simpler options were rejected. Unlimited doubling would also follow failures that no timeout ends, such as abstaining voters, and would then delay
the recovery by as long as they lasted. Checking a block's time on its arrival would let a leader get votes for an expired request a whole view
timeout later.

**Test.** `ordering_continues_with_one_slow_log_in_the_quorum` and the three tests after it. The tester's deposit is now accepted after 29 s.

**Cost.** After the disks recover, the timeout needs several seconds to return. If every leader's writes take seconds, attempts that expire before a
block's later time are not ordered. That can affect every attempt of the command line and the gateway, which last 1 s, and a new client's, which last
2 s. The status still calls such a cluster stalled.

**Still open.** With writes of 2.5 s on every running replica, blocks were ordered, but no `selex call` was accepted in 180 s.
`short_attempt_is_ordered_while_every_log_write_takes_seconds` shows this, and is expected to fail.

**Expected to fail:** `slow_cluster_that_answers_every_call_reports_no_outage` shows the wrong status with disk delays of up to 1 s.
