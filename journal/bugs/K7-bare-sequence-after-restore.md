# K7: a feed from a bare sequence number skipped changes after a restore

**Found by:** A model tester (known).

**Symptom:** `selex watch --from-sequence 4` printed one of three deposits of a cluster that was restored to request 1.

**Cause:** The restored cluster reuses the later numbers, and the feed refused a number only until the cluster had reached it.

**Fix:** `cluster.toml` names the last request that a restore kept. The feed refuses a bare number past it, and names the full position to
pass instead. A Rust or Python feed still accepts the number that it last returned itself.

**Test:** `restored_cluster_refuses_a_position_of_its_source` in margin/cli/tests/cluster/watch.rs.

**Cost:** On a restored cluster, HTTP callers and new processes must resume with `next_position`.
