# fixes10-4: stalled pipelined headers stayed open after a body with an empty line

**Found by** a model tester of the day's fixes to the client and the gateway.

**Symptom.** The connection was open after 36 s, if the preceding request was pipelined too, and its body arrived separately.

**Cause.** `InputOffsets` took the body's empty line for the end of that request's headers.

**Fix.** Once a connection has pipelined a request, the start of each later one counts as unknown.

**Test.** `empty_line_in_the_body_of_a_pipelined_request_does_not_hide_the_next_request`.

**Cost.** Such a connection is closed after 30 s without a request.
