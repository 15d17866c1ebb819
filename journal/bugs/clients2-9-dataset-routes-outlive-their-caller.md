# clients2-9: a dataset was removed after its caller had left

**Found by** a model tester of the clients and the gateway.

**Symptom.** `DELETE /v1/datasets/NAME` took effect 4.5 s after a disconnect, despite `Request-Timeout: 1`.

**Cause.** It used neither the header nor the connection. The upload and two listings ignored the header too.

**Fix.** The removal and each ordered step of an upload get the caller's `CallContext`. The steps before the activation end at the deadline with 503. A listing's two phases share one timeout.

**Tests.** `dataset_routes_end_at_their_request_timeout_without_a_later_effect`.

**Cost.** A caller that sends a short `Request-Timeout` with every request must raise or omit it for a large upload.
