# callers, lead 1: a deadline could be later than its caller's timeout

**Found by:** A model tester (callers).

**Symptom:** Under faults, three deposits had block times 26 to 76 ms past their callers' limits. That checker read its clock up to 0.9 s before a call
started, and still reported late deposits after this fix. With the reading at the call's start, two runs with 66,625 applied deposits had none.
The cause below was found by reading, and only its test has shown it.

**Cause:** The client's driver read its clock once for a batch of up to 256 events per replica. A report of the cluster's time that arrived during the
batch was dated at its start. If the driver was busy or descheduled, its estimate was ahead by that delay, and so were its deadlines.

**Fix:** It reads the clock after each event's arrival.

**Test:** `time_report_that_arrives_during_a_batch_does_not_put_the_clock_ahead` in crates/selex-client/src/driver.rs.

**Cost:** One reading of the clock per event.

**Not fixed:** By reading, the estimate can also be 100 ms ahead of the block clocks while they slew back at 2%, and as far as a leader has
dated its block ahead. A call's last attempt expires a quarter of its timeout early, at most 500 ms, which covers 100 ms from a timeout of 0.4 s.
