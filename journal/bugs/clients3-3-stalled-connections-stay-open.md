# clients3-3, clients3-5: stalled connections stayed open, and routes were undocumented

**Found by** a model tester of the clients and the gateway.

**Symptom.** A connection that stalled in the body of `/v1/verify-proof`, or in its second request's headers, was never closed. `/openapi.json` lacked the probes and the metrics.

**Cause.** Only operations had a body timeout, and only a connection's first request had a header timeout. The routes had no annotations.

**Fix.** All buffered bodies share one timeout, and an upload's stall has the same 30 s. The header timeout starts at a request's first byte. An incomplete request that arrives in the same read as its predecessor still counts as idle, since hyper hides its buffer. The document has every route.

**Tests.** `connection_that_stalls_in_the_headers_of_a_later_request_is_closed`, `body_of_a_proof_has_a_timeout_and_all_routes_are_documented`.

**Cost.** An upload may stall for 30 s, not 60 s.
