# callers, lead 2: a keyed `PreparedRequest` could execute again after 24 hours

**Found by:** A model tester (callers).

**Symptom:** None was seen on a cluster. Against mock replicas, a request that was first signed 24 hours earlier was signed again in a new session.

**Cause:** Since the fix of reports-1, a keyed request moves to a new session or a restored cluster without proof that it had no effect. Only its key
then prevents a second effect, and the cluster retains that for 24 hours.

**Fix:** After such a move, the request and all its successors sign no attempt with a deadline later than 24 hours, less a minute, after the first
attempt, in the cluster's time. Running time never advances faster than that. A later call reports an unknown outcome.

**Test:** `keyed_request_is_not_signed_anew_after_the_retention_of_its_key` in crates/selex-client/tests/mock_cluster/calls.rs.

**Cost:** After a stop of over a day, such a request stays unknown although its key is retained. A new call with the key gets the outcome.
