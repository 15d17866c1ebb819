# relay-1: a busy client on a distant link lost half of its first short calls

**Found by** a model tester of the reply path, as a regression of [fewer time queries](../client-packets.md#time-queries). It was never released, and no answer was wrong.

**Symptom.** A gateway sent one call per second with a timeout of 20 s, and then one with 200 ms. With a round trip of 80 ms, 11 of 20 such calls failed. In release 0.5 none did.

**Cause.** A busy client's reports of the time become 5 s old, and a call waited for new ones as soon as their possible slew exceeded its margin. That wait is not needed for safety:
`limit_lifetime` subtracts the slew from every deadline, so an age of 5 s only shortens an attempt, by at most 100 ms less the margin. The rule ignored that the wait costs a round trip, which was often more.

**Fix.** `TimeSample::is_too_old` compares the two costs. A call is signed at once while the slew beyond its margin is at most the reports' round trip, and leaves the attempt time to reach the replicas.
On a fast link it still waits, which answers the objection to signing at once in [interfaces-1](interfaces-1-occasional-short-calls.md). The refresh intervals are unchanged, so the fix adds no query.

**Tests.** `first_short_call_of_a_busy_client_succeeds_with_reports_of_any_age` (sim) fails without the fix. `first_call_with_a_timeout_of_50_ms_succeeds` was an expected failure, and now passes.
`short_call_waits_only_if_the_slew_exceeds_the_round_trip_or_the_slack` checks the threshold.

These are the failed calls of 20 busy gateways per run, in the tester's script. The fix ran in a debug build, on a machine that was loaded to twice its cores.

| Round trip; timeout | Before | With the fix | Release 0.5, in the same runs |
|---|---|---|---|
| 120 ms; 250 ms | 9 | 0, 0 | 0, 0 |
| 80 ms; 200 ms | 11, 9 | 0, 0 | 0, 0 |
| 40 ms; 100 ms | Not run | 9 | 1 |

**What remains.** The last row is still worse than in 0.5. A timeout under about 0.1 s plus one round trip has room neither for the slew of 5 s nor for the wait.
It needs a round of queries every 1 to 3 s from every distant client, which is the load that was removed. Only the first such call in 60 s is affected, and the timeout is below the one that `guarantees.md` asks for.
`first_call_of_a_busy_client_succeeds_with_a_timeout_of_100_ms` is the expected failure.
