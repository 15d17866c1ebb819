# starts-3: a feed omitted changes if a restart advanced the block clock

**Found by** a model tester of change feeds, as a gap in the fix of [integrators-1](integrators-1-feed-that-begins-during-an-outage.md).

**Symptom.** The block clock was 4 s behind the system clocks. A feed began while its link was down, three deposits were accepted, and all replicas restarted. The feed omitted them, without an error.

**Cause.** The client subtracts its wait from the block clock. That clock steps to the system clocks when the whole cluster starts, so the result was late by the step.

**Fix.** For a time before its own start, a replica also subtracts that interval from the running time at its start, to which a step adds at most 1 s.
It reports no position after the last history chunk that precedes the result by 1 s. So a position is never later than it was without this fix.
An error for every such time would have failed each feed that begins during a restart.

**Test.** `feed_omits_no_change_if_a_restart_advances_the_block_clock` fails without the fix. The tester's script fails before it, and passes with it.

**Cost.** Such a feed can start early by 1 s, one chunk, and the time that it waited for the stopped cluster. It fails as discarded if the last 4,096 chunks
reach neither that time nor the history's origin, as when all earlier records have expired.

**What remains**, from the code. The margin covers one step. Each further restart with a step during the same wait adds an error of 1 s minus its outage.
Together with a step, a faulty leader's backdated block adds up to 2 s. Before revision 2, the running time is the block time.
