# callers-5: a feed from a bare sequence number skipped changes if release 0.3 had restored the cluster

**Found by:** A model tester (callers).

**Symptom:** `selex watch --from-sequence`, with a number from before the restore, printed one of three deposits.

**Cause:** The fix of K7 needs `restored_from` in `cluster.toml`, which earlier releases did not write.

**Fix:** The history's running hash starts anew at a restore, so a replica whose oldest record follows that start knows the restore's sequence
number. A query says whether its position names the cluster. Replicas refuse a later one that does not, and the feed fails after f + 1 equal
refusals. That also covers `Client::new`.

**Test:** The last step of `restored_cluster_refuses_a_position_of_its_source` in margin/cli/tests/cluster/watch.rs.

**Cost:** A field in `Query::Changes`, and the response `ChangesAmbiguous`.

**Not fixed:** Once the replicas have released that record, nothing shows the restore: release 0.3 left no mark in the replicated state. Only
`restored_from` helps then, and docs/upgrades.md has the step that adds it.
