# clients3-3, clients3-5: stalled connections stayed open, and routes were undocumented

**Found by** a model tester of the clients and the gateway.

**Symptom.** A connection that stalled in the body of `/v1/verify-proof`, or in its second request's headers, was never closed. `/openapi.json` lacked the probes and the metrics.

**Cause.** Only operations had a body timeout, and only a connection's first request had a header timeout. The routes had no annotations.

**Fix.** All buffered bodies share one timeout, and an upload's stall has the same 30 s. The header timeout starts at a request's first byte. hyper hides its buffer, so `InputOffsets` compares the bytes read with the end of each request, and finds one that arrived together with its predecessor. The document has every route.

**Tests.** `connection_that_stalls_in_the_headers_of_a_later_request_is_closed`, `connection_that_stalls_in_pipelined_headers_is_closed` (formerly an expected failure), `body_of_a_proof_has_a_timeout_and_all_routes_are_documented`.

**Cost.** An upload may stall for 30 s, not 60 s. A connection whose last request was pipelined closes after 30 s without another.
