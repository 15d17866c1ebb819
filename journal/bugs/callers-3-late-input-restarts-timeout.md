# callers-3: a paused gateway sent a large or pipelined request after its timeout

**Found by:** A model tester (callers).

**Symptom:** A gateway was paused for 5 s. Requests with a timeout of 1 s then applied if their bodies exceeded the receive window, or if another
request followed on the connection.

**Cause:** The fix of clients-8 took the age of the connection's latest segment, after hyper's first read. Any later segment reset it.

**Fix:** The age is read before each read, which may open the window. A timer detects stalls of the process, and input whose latest segment
arrived during one is dated at its start. Input that waited behind an earlier request is dated at that request's last read.

**Test:** `later_input_does_not_restart_the_timeout_of_a_request_to_a_paused_gateway` in margin/cli/tests/cluster/gateway.rs.

**Cost:** One system call per read and per write, and a tick every 25 ms. A request that arrives late in a stall or within 50 ms after it, or
behind a slow request, has less than its timeout, and may expire at once.

**Not fixed:** By reading: a connection that waits at the limit of 10,000, and meanwhile pipelines a second request, has its first dated at the second.
