# history-5: a keyed request of an evicted session stayed unknown

**Found by:** A model tester (history).

**Symptom:** Each `call(error.request)` raised `OutcomeUnknownError`, though the cluster retained the key's reply.

**Cause:** The request kept its evicted session.

**Fix:** A request with an idempotency key moves to a new session after `SessionExpired` or `Acknowledged`, since the key prevents a second
effect.

**Test:** `request_that_cannot_take_effect_twice_moves_to_a_new_session` in crates/selex-client/tests/mock_cluster/calls.rs.

**Cost:** None.
