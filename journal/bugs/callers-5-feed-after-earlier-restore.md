# callers-5: a feed from a bare sequence number skipped changes if release 0.3 had restored the cluster

**Found by:** A model tester (callers).

**Symptom:** `selex watch --from-sequence`, with a number from before the restore, printed one of three deposits.

**Cause:** The fix of K7 needs `restored_from` in `cluster.toml`, which earlier releases did not write.

**Fix:** The history's running hash starts anew at a restore, so a replica whose oldest record follows that start knows the restore's sequence
number. A query says whether its position names the cluster. Replicas refuse a later one that does not, and the feed fails after f + 1 equal
refusals. That also covers `Client::new`.

Each replica stores that number permanently before it releases the record, and a wiped one takes it from f + 1 peers.

**Tests:** The last step of `restored_cluster_refuses_a_position_of_its_source` in margin/cli/tests/cluster/watch.rs,
`bare_sequence_is_refused_after_the_first_record_of_a_restore_is_released`, `wiped_replica_learns_of_a_restore_from_four_peers_but_not_from_three_liars`.

**Cost:** Fields in `Query::Changes` and the inventory, the response `ChangesAmbiguous`, and a kind of frame in the history store.

**What cannot be fixed:** If the earlier release has already released that record, its data is the same as that of a cluster that was never restored: it left no
mark in the replicated state or in `cluster.toml`. So neither `selex migrate` nor a replica can tell the two apart, and any rule gives both the same answer.

| Rule | Effect |
|---|---|
| Refuse numbers from before the upgrade | Every feed that resumes with a number fails after an ordinary upgrade. It is not sufficient either, since the source may have gone beyond that number |
| Refuse every number | No upgraded cluster would accept `--from-sequence` again |

It takes a feed that has been away for longer than the history reaches back. `restored_from` covers it, and docs/upgrades.md has the step that adds it.
`bare_sequence_is_refused_if_no_replica_has_seen_the_restore` is expected to fail.
