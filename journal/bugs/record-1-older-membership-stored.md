# record-1: an exiting command replaced a newer `membership.toml`

**Found by:** A model tester (record).

**Symptom:** A watcher that had been paused during three replacements stored its old epoch, and the directory's clients could no longer
connect.

**Cause:** A process compared its membership only with the one at its own start.

**Fix:** It compares with the file, under a lock.

**Test:** `membership_of_a_weak_quorum_is_adopted_and_stored` in crates/selex-client/tests/mock_cluster/queries.rs.

**Cost:** None.
