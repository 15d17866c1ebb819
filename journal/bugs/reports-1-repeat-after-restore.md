# reports-1, tools-3: the repeat of an applied request was reported as without effect, after a restore or a re-key

**Found by:** A model tester (reports, and tools).

**Symptom:** A `PreparedRequest` whose deposit was in the backup got `RejectedError` from a client of the restored cluster.

**Cause:** It was signed for the old cluster, and the client took the replicas' `Invalid` as proof that it never had an effect.

**Fix:** The client compares the request's cluster with its own before it sends. A request with an idempotency key is signed again for the
new cluster, where the key gives its outcome. One without a key has an unknown outcome. A review of the other errors that claim no effect
found two more: a keyed call was reported as unauthorized in Python and HTTP, and also as expired in Rust. `Client::send_request` now makes
both unknown, for all interfaces.

**Test:** `request_that_was_sent_to_another_cluster_is_not_reported_as_rejected` and
`keyed_call_that_was_not_ordered_has_an_unknown_outcome` in crates/selex-client/tests/mock_cluster/calls.rs.

**Cost:** A keyed call with a revoked key gets 504 or `OutcomeUnknownError`, whose message names the cause.
