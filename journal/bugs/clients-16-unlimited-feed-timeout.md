# clients-16: the Rust feed panicked for `Duration::MAX`

**Found by:** A model tester (clients).

**Symptom:** `fetch_changes` panicked with an overflow.

**Cause:** It added the timeout to an `Instant`.

**Fix:** It limits the timeout as calls do.

**Test:** `timeout_may_be_unlimited` in crates/selex-client/tests/mock_cluster/feed.rs.

**Cost:** None.
