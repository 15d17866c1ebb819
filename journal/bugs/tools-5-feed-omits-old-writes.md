# tools-5: a feed passed over the writes of release 0.1

**Found by:** A model tester (tools).

**Symptom:** After the upgrade, `selex watch` printed nothing for that release's last deposits, and exited with 0.

**Cause:** Their replies name no owner, so the service described no change.

**Fix:** Replicas report a position before such a write as discarded.

**Test:** `stopped_cluster_continues_with_everything_that_it_accepted` in margin/cli/tests/migration/release_0_1.rs.

**Cost:** None.
