# clients5-2: calls that timed out never changed their relay

**Found by** a model tester of the clients, before any release had relayed replies.

**Symptom.** With a round trip of 300 ms and a timeout of 0.8 s, one slow or lying relay made every call take effect and get 504, for as long as the fault lasted. A lying executor cost 15% of the calls.

**Cause.** The client judged its relay and the executors only at an acceptance. These calls had no time for the poll that leads to one.

**Fix.** A request that times out or expires replaces its entry replica, which costs no message. The replicas outside its most frequent answer, if at most f, count one failure, and are distrusted at the second.
This replaces the same rule for the short calls of a limited flow.

**Test.** `calls_without_time_for_a_poll_stop_timing_out_after_a_fault` (sim). Without the fix, all 100 later calls fail.

**Cost.** Timeouts with another cause move a client to another entry replica too.
