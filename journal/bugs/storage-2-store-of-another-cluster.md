# storage-2, operator-8: a process used a store of another cluster

**Found by** model testers of storage and of operations.

**Symptom.** A worker of a restored cluster started on its disk from before the restore. It was healthy, and pruned current versions once the sequence numbers passed those of the old cluster. A coordinator on the old `history/` was healthy, and exited at the first request.

**Cause.** Only the agreement log named its cluster, and a restored cluster reuses sequence numbers. `load` checked two of the four stores.

**Fix.** Each store has a `CLUSTER` file, and a process refuses data of another cluster. `load` also refuses a history or an agreement log.

Stores of releases up to 0.3 are bound at their first start. The checkpoint must share a member with `cluster.toml`, and a history is accepted only beside a checkpoint store of such a release. Nothing shows the cluster of an object store, so its earlier versions supersede others only once a checkpoint has confirmed their digests.

**Tests.** `each_store_refuses_another_cluster_once_it_has_data`, `version_from_before_the_binding_supersedes_none_until_its_digest_is_confirmed`, `replica_refuses_the_objects_of_another_cluster`, `load_refuses_an_old_history`.

**Cost.** The marker files. In an upgraded store, a superseded version can remain until its object is written again.
