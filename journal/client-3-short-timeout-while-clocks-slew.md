# client-3: a call with a timeout under 0.4 s can be ordered after it

**Found by** a model review of the client, in [callers-lead-1](callers-lead-1-time-report-dated-early.md).

**Symptom.** In the simulator, block clocks slew back at 2%, and a request with a timeout of 100 ms is delayed by 110 ms. Its block is dated after that timeout. With 500 ms, none is.

**Cause.** The client advances a report of the time with its monotonic clock for up to 5 s, so it can be 100 ms ahead. A last attempt expires only a quarter of the timeout early.
By reading, a leader that dates its block 100 ms ahead has the same effect, since replicas report the later of that time and their clocks.

**Fix.** None was tried. A least margin of 100 ms would leave shorter calls no time at all. The next thing to try is to hold such a call until 2f + 1 reports are younger than 12.5 times its
timeout, and to have replicas report their block clocks alone.

**Test.** `call_with_a_short_timeout_is_not_ordered_after_it_while_clocks_slew` in crates/selex-sim/tests/scenarios/deadlines.rs, expected to fail.
