# client-3: a call with a timeout under 0.4 s could be ordered after it

**Found by** a model review of the client, in [callers-lead-1](callers-lead-1-time-report-dated-early.md).

**Symptom.** In the simulator, block clocks slew back at 2%, and a request with a timeout of 100 ms is delayed by 110 ms. Its block is dated after that timeout. With 500 ms, none is.

**Cause.** The client advances a report of the time with its monotonic clock for up to 5 s, so it can be 100 ms ahead. A last attempt expires only a quarter of the timeout early.
By reading, a leader that dates its block 100 ms ahead has the same effect, since replicas report the later of that time and their clocks.

**Fix.** Replicas also report their block clocks alone. The client keeps the median of the earliest times that those can have, and the deadlines of a call with a timeout under 0.8 s
respect it. From that timeout on, the margin covers both errors together. So that old reports do not use up such a call's time, it waits until 2f + 1 reports are younger than 12.5 times its timeout.
Calls ask for new reports from half that age on.

A least margin of 100 ms was rejected, since it would leave shorter calls no time at all. Longer calls keep the ordinary time, because in an overload late reports would make all their attempts expire.

**Tests.** `call_with_a_short_timeout_is_not_ordered_after_it_while_clocks_slew` (sim), and `short_call_waits_for_recent_reports_and_expires_within_its_timeout_by_the_block_clock` in selex-client.

**Cost.** A short call after an idle period takes one more round trip. A client with short calls asks for the time up to ten times a second. A report has one more field.
