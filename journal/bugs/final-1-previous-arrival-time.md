# final-1: a new request on a keep-alive connection expired at once

**Found by** a model tester of the fix of callers-3, which caused it.

**Symptom.** 1 to 3% of the deposits that a loopback client sent right after a long poll got HTTP 503 within a millisecond.

**Cause.** The gateway read the age of the socket's last segment, and then its bytes. A request that arrived between the two got the previous request's arrival time.

**Fix.** It first peeks, and reads the age only once there is input.

**Test.** `request_that_arrives_during_a_read_is_not_dated_like_the_previous_one` (gateway) holds a lock that the read takes between the two system calls. The tester's case, about 4,000 such deposits, was run again.

**Cost.** One system call per read.
