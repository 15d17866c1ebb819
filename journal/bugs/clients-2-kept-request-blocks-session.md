# clients-2, history-1: one kept exception made every later call fail

**Found by:** A model tester (clients, and history).

**Symptom:** A Python program stored the exception of a cancelled call. After 9,258 further calls, each one expired.

**Cause:** The traceback held the request, whose number stopped the session's acknowledgements. Later replies filled the quota, and the
client stayed in that session. A kept `PreparedRequest` or `OutcomeUnknownError` did the same, also in Rust.

**Fix:** Python releases the request when a call ends, unless the caller has it. A session is *blocked* once its lowest number has had no
call for 0.5 s. New requests leave it when it retains 256 replies without need. If the quota is reached first, its waiting requests move
too, each once f + 1 replicas have proven its last attempt expired. When a session that was left holds no number anymore, it gets one more
request, which acknowledges its replies. Without that, a program that keeps each request for a second would fill its quota with abandoned
sessions.

A first version ended a call when its result left the client's thread. In a burst of 120,000 calls, Python's event loop took results
seconds later, so sessions counted as blocked and calls stalled for 20 s. A call now lasts until Python has its result. On a busy machine
that burst then took 60 s twice, against 52 and 52 s with the old client.

**Test:** `test_traceback_of_a_cancelled_call_holds_no_request` in python/tests/test_client.py;
`calls_leave_a_session_that_a_kept_request_holds_at_the_reply_quota` and
`blocked_session_is_left_and_acknowledged_once_its_request_is_dropped` in selex-client.

**Cost:** A client that fills its quota behind a kept request gets one request ordered at a time, until it drops that request or the session
is evicted after 30 s.
