# interfaces-1: occasional short calls on a distant link always failed

**Found by** a model tester of the interfaces, as a regression of [client-3](client-3-short-timeout-while-clocks-slew.md).

**Symptom.** With a round trip of 80 ms, a timeout of 200 ms and 2.8 s between calls, 0 of 16 succeeded. In release 0.3 all did.

**Cause.** An idle client refreshed its time every 5 s, so each call spent a round trip waiting for recent reports.

**Fix.** The refresh interval is 6.25 times the shortest timeout that the client has seen, between 100 ms and 5 s. It never rises again: calls that are further apart than any retention period would still all fail.

**Test.** `occasional_short_calls_succeed_after_the_first` (sim). Without the fix, 9 of 9 calls fail.

**Cost.** After one short call, an idle client asks for the time up to ten times a second.

## The first call

**Symptom.** The first call with a shorter timeout than before still waited for a round trip, which it did not in release 0.3.

**Fix.** Partial. The client measures how long each report takes, from a connection's first one on. From 10 ms on, it refreshes every 12.5 round trips, within 1 to 5 s.
Reports are then recent enough for any timeout of 0.1 s or more that the link can meet.

**Test.** `first_short_call_succeeds_once_a_report_has_shown_the_distant_link` and `first_report_of_a_connection_sets_the_refresh_interval`.
On real processes with a round trip of 120 ms, the first call of a new gateway had a timeout of 250 ms, after 2.5 to 8.8 s of idle time. 9 of 18 failed before, 0 of 18 with the fix, and 0 of 6 without the delay.
A first version took every new link for distant until its second report, and lost 1 of 12. Its extra refresh also changed the schedule of every simulation.

**Cost.** A client that is distant, or whose reports are delayed by load, asks for the time up to once a second.

**A limit by design.** Block clocks can slew back by 2% of a report's age, so a shorter timeout needs more frequent reports.
`first_call_with_a_timeout_of_50_ms_succeeds` was the expected failure for that, until [relay-1](relay-1-first-short-call-of-a-busy-client.md) made it pass and added another.

Two attempts passed that test, but failed on a link that had become distant since the last report. Neither was kept:

| Attempt | Objection |
|---|---|
| Refresh every 12.5 round trips down to 100 ms | Once load delays reports by 10 ms, every idle client asks each replica eight times a second |
| Sign at once with old reports, less their possible slew | The slew of a report that is 5 s old is 100 ms. That leaves no lifetime for a short call on a fast link, which succeeds now |

A call is never ordered after its timeout, so it needs a report whose possible slew is a small part of that timeout. An idle client does not know its next call's timeout.
It can either ask every replica ten times a second for ever, or let one call wait for one round trip. It does the second, so the row moved from the known issues to the known limits.

`first_call_succeeds_with_a_timeout_of_100_ms_plus_three_round_trips` bounds the limit for round trips of 0 to 300 ms, after 16 idle times each. It passed eight seeds.
A tighter bound, four round trips without the 100 ms, failed at 20 ms. There the simulator, unlike `Client`, signs the first attempt with the old report, and the tracker replaces no attempt for less than 40 ms more.
