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

**Cost.** After the disks recover, the timeout needs several seconds to return.

## The remainders

**Symptom.** With writes of 2.5 s on every running replica, blocks were ordered, but no `selex call` was accepted in 180 s. With shorter writes, or 0.8 s of delay
between the replicas, the status reported an outage although every call succeeded.

**Cause.** Attempts of 1 s expired before the later time of their block, and the outage rule had a fixed 2 s. The leader's estimate of its vote's wait was also often
short by one write, which began while it built the block, and it left out the link. Most terms then failed after one block.

**Fix.** Each replica times the rounds of votes in which no leader has a part. The **ordering delay** is three times the second longest of the last six, so one outage
does not raise it. A stall, and a block that is late, need three ordering delays and at least 2 s. Replicas report the delay with their time. If f + 1 reports exceed an
attempt's lifetime, the client signs the next one at its expiry. A leader dates its block for the longest expected wait, and voters wait for a block that is early instead of refusing it.

Attempts also grew with the delay. That ordered calls with writes of up to 25 s, but was [undone](delays-2-late-effect-of-abandoned-calls.md).
The view timeout as the measure of slowness would
also follow failed terms, and so delay the report of a real outage.

**Test.** The simulator's `slow_ordering` scenarios and `no_term_fails_once_the_timeout_has_adapted_to_slow_logs_and_links`.

**Cost.** A call takes about ten log writes, and is signed several times. On such a cluster, an outage is reported later, [within a limit](delays-1-serving-during-a-hang.md).
Until the delay has been measured, the status reports an outage.

## Writes of over 1.25 s

**Cause.** A block was dated two writes less 1.5 s ahead, which put it past the deadline of every attempt of 1 s.

**Fix.** Leaders no longer date blocks ahead. A voter takes a block's age at the later of its arrival and the voter's entry into the term. The first fix had rejected
this, but it gives a faulty leader nothing new: it could have had the vote at that moment, and withheld the certificate. Each of several bodies must arrive in time. A body that
was sent before its term, or is proposed again in a later one, ages until that term begins. [K12](K12-backdated-block.md) is unchanged, since slow logs still raise the view timeout.

A slow leader enters its term before the voters, because it counts its own vote before that is durable. It then lost every term. So on a slow cluster, its first
block waits for the certificate that starts the term, and leaves with it.

**Test.** `short_attempts_are_ordered_while_every_log_write_takes_seconds`, `block_that_arrived_long_before_its_term_gets_no_vote` and
`leader_with_the_only_slow_log_of_a_quorum_gets_its_blocks_ordered`. On real processes with writes of 2.5 s on all four replicas, nine of nine deposits were accepted:
the first after 50 s, while the view timeout adapted, and the others after 10 to 15 s.

**Cost.** A block's time precedes its finalization by all of its log writes, where the lead used to hide a part.

## Working replicas counted as faulty

**Symptom.** With writes of 1 s or more and one call per second, the status showed replicas as catching up, repairing or demoted. On real processes, that was 52 of 420 sampled
states with writes of 1 s, and 58 with 1.5 s. The simulator shows it too, with that load and the states sampled every 100 ms: up to 41 state syncs and 6 demotions in three minutes.

**Cause.** A finalization takes effect only once the replica's own vote is durable, so replicas apply a block up to two writes apart. Five rules took that for a fault:

1. A replica installed its peers' checkpoint after 400 ms. It was then not ready until its next block, and 2 s of that are silence.
2. Votes for a checkpoint were judged as soon as the next one was stable. Blocks arrive in bursts, so that could be milliseconds later.
3. A slow replica's two votes for a block can share one write. Fast replicas that needed it then measured a round of zero, and took their blocks for late.
4. For the same reason they dropped it from their voters after 2 s.
5. The status took a stable checkpoint that was 5 s older than the cluster's for a lag, although it was the previous one.

**Fix.** Heartbeats carry the ordering delay. The **quorum delay** is the longest among the fastest 2f + 1 running replicas. Rules 1 to 4 follow it, a vote also counts
for earlier checkpoints, and rule 5 also needs f + 1 replicas that miss the votes. The wait of rule 1 starts at a verified certificate, so a false height cannot use it up.
What a replica deletes or counts as maintained is decided as before.

Rejected without a trial: a replica's own delay would excuse a replica that alone is slow. The (f + 1)-th longest delay misses a quorum that needs its only slow replica because another
is down. Applying a finalization before the own vote is durable would change agreement's safety argument.

**Test.** The simulator's `slow_replicas` scenarios, of which the four without a faulty running replica failed first. On real processes with writes of 1 s, of 1.5 s, and of 1.5 s on two of
four replicas, none of 420 states each was catching up, repairing or demoted. A replica that alone had writes of 1.5 s was catching up and demoted in every sample.

**Cost.** A heartbeat has four more bytes. On a slow cluster, missing votes are reported and a ready replica's state sync starts a quorum delay later, at most 10 s. A faulty replica can raise the quorum
delay to that of a slow correct one, as it could by withholding its votes.

**Still open.** Blocks come in bursts four or five writes apart. With writes of 1.5 s, that exceeds the [5 s](delays-1-serving-during-a-hang.md) after which any cluster reports an outage:
in 11 of 105 polls on real processes, and 12 before. Some calls then take over their default timeout, up to 15 s in the simulator. A longer limit would bring back delays-1.
`blocks_are_at_most_5_s_apart_while_every_log_write_takes_1500_ms` is an expected failure.

**Further attempts**, in the simulator with writes of 1.5 s. Neither was kept:

| Attempt | Result |
|---|---|
| Blocks are a sixth of the ordering delay apart, if that is over 1 s | That test still fails. So do both tests that calls are accepted directly after slow log writes, by 9 to 10 s |
| The view timeout follows a single slow round of votes, without a limit | When the logs [first become slow](drain-1-lost-objects-after-a-longer-round-trip.md#a-log-that-becomes-slow), results stop for 7.6 and 10.5 s instead of 20 s (two seeds). But `most_calls_meet_a_timeout_of_5_s_while_every_log_write_takes_400_ms` fails, and one outage would raise the timeout to six times its length, and with it a faulty leader's term and the lateness of [K12](K12-backdated-block.md) |
