# client-3: a call with a timeout under 0.4 s can be ordered after it

**Found by** a model review of the client, in [callers-lead-1](callers-lead-1-time-report-dated-early.md).

**Symptom.** In the simulator, block clocks slew back at 2%, and a request with a timeout of 100 ms is delayed by 110 ms. Its block is dated after that timeout. With 500 ms, none is.

**Cause.** The client advances a report of the time with its monotonic clock for up to 5 s, so it can be 100 ms ahead. A last attempt expires only a quarter of the timeout early.
By reading, a leader that dates its block 100 ms ahead has the same effect, since replicas report the later of that time and their clocks.

