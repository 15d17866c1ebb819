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

## The call that waits

The last row was still worse than in 0.5, for two reasons. The threshold let the slew take all time for ordering. And the wait for new reports came out of the three quarters of the timeout in which a call may be ordered,
so the attempt expired on its way, although an answer would have arrived in time.

**Fix.** A call is signed at once while the slew is within its margin or one round trip. One that has waited may use its margin, up to twice that wait. `limit_lifetime` still keeps its deadline within the timeout.
A concurrent call of the same request therefore reports an unknown outcome instead of an expiry. No query is added.

**Tests.** `first_call_of_a_busy_client_succeeds_with_a_timeout_of_100_ms` was the expected failure. `first_call_of_a_busy_client_succeeds_with_two_round_trips_and_30_ms` bounds the limit.
On real processes with 40 ms and 100 ms, 3 of 20 first calls failed, against 6 before and none in release 0.5. That is one run each on a loaded machine, and the fix ran in a debug build. Two round trips leave 20 ms for the cluster there.

**Cost.** If such a call expires, the proof comes after its timeout, so its outcome is unknown.

**What remains.** A timeout under two round trips has room neither for the wait nor, unless it exceeds one round trip by 0.1 s, for the slew. By calculation, release 0.5 met about 1.3 round trips, with a query every 1 to 3 s from each distant client.
Only the first such call in 60 s is affected. `first_call_of_a_busy_client_succeeds_with_less_than_two_round_trips` is the expected failure.

| Option | Objection |
|---|---|
| The queries of 0.5, while replies are direct | It closes the gap for up to 32 clients, but gives a client with one call per second five times the queries |
| A replica promises not to slew for 5 s | The midpoint rule lets other clocks move it, so block clocks would have to change |
| Ask f + 1 replicas at a time, in turn | It halves the slew for the same packets. Not built: markers, round trips and activity all assume whole rounds |
