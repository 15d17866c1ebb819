# clients2-8: an idle gateway refused most of a slow batch as overloaded

**Found by** a model tester of the clients and the gateway.

**Symptom.** A batch's body took 1.7 s of its 10 s, and 64 to 96% of its calls got 503 at once. At a round trip of 300 ms, `/v1/deficits` never succeeded with `Request-Timeout: 2`.

**Cause.** A driver with 64 queued commands refuses those that have waited an eighth of their timeout. That wait counted from the arrival of the HTTP headers, so it included
the body and a report's listing. Unlike every other refusal for overload, it also ended calls that had over 2 s left.

**Fix.** `CallContext::ready_at` starts the wait, and `started_at` still starts the timeout. The gateway sets it once it has the body, and again after a listing.
The driver refuses only calls with under 2 s left, so a burst or a pause of the program does not end calls with a long timeout either.

**Rejected.** Counting the wait from `send_request_with` needs no field, but hides the queue of the caller's runtime, which is where an overloaded Python program's calls wait.

**Tests.** `idle_client_sheds_no_call_that_has_most_of_its_timeout_left`, `backlog_ends_only_calls_that_were_ready_for_long_and_have_little_time_left` and `call_times_out_from_its_headers_but_is_ready_only_with_its_body`.

**Cost.** In a client that lacks CPU time for its callers, calls with a long timeout wait until 2 s are left before they are refused. A Rust program that writes `CallContext` as a struct literal must add `ready_at: None`.
