# interfaces-1: occasional short calls on a distant link always failed

**Found by** a model tester of the interfaces, as a regression of [client-3](client-3-short-timeout-while-clocks-slew.md).

**Symptom.** With a round trip of 80 ms, a timeout of 200 ms and 2.8 s between calls, 0 of 16 succeeded. In release 0.3 all did.

**Cause.** An idle client refreshed its time every 5 s, so each call spent a round trip waiting for recent reports.

**Fix.** The refresh interval is 6.25 times the shortest timeout that the client has seen, between 100 ms and 5 s. It never rises again: calls that are further apart than any retention period would still all fail.

**Test.** `occasional_short_calls_succeed_after_the_first` (sim). Without the fix, 9 of 9 calls fail.

**Cost.** After one short call, an idle client asks for the time up to ten times a second.

**Open.** The first call with a shorter timeout than before can still wait for a round trip, which it did not in release 0.3.
