# clients2-8: an idle gateway sheds a batch whose body arrives slowly

**Found by** a model tester of the clients and connectors, without any fault.

**Symptom.** If a batch's body takes over an eighth of the timeout, 64% to 96% of its calls get 503 "overloaded" at once. At a round trip of 300 ms, `/v1/deficits` with `Request-Timeout: 2` never succeeds.

**Cause.** The driver sheds each full group of 64 calls by `has_queued_too_long`, which counts from the arrival of the HTTP headers.

**Open.** A fix would count from when the gateway starts the calls. A refused call has no effect, and can be repeated.

**Expected to fail:** `idle_client_sheds_no_call_that_has_most_of_its_timeout_left` (client, with mock replicas).
