# clients-8, reports-8: the gateway sent requests for callers that had left, and gave a half-closed connection no response

**Found by:** A model tester (clients, and reports).

**Symptom:** A deposit was booked 1.7 s after its caller had left a paused gateway, and 4 s after a disconnect behind an extra CRLF. A
caller that shut down its sending side got no response, though its deposit applied.

**Cause:** Only hyper noticed a disconnect. It does not while it has unparsed bytes, and otherwise drops the response. The timeout started
in the handler.

**Fix:** The gateway asks the kernel, through `TCP_INFO`, when the request arrived, and before each signature whether the connection is
still open. Timeouts count from the arrival. A close and a half-close look the same, so both follow one rule: no attempt is signed that
expires later than 1 s after the arrival, and the gateway waits 2 s more for an outcome to send.

**Test:** `paused_gateway_sends_nothing_for_a_caller_that_has_left_or_timed_out`, `disconnect_behind_unread_bytes_ends_the_call` and
`caller_that_shuts_down_its_sending_side_gets_its_response` in margin/cli/tests/cluster/gateway.rs.

**Cost:** Three system calls per request. An abandoned call holds its connection for up to 2 s. A half-closed caller's request has 1 s to be
ordered.
