# runbooks-2: a replica that was upgraded during its refill did not start

**Found by** a model tester of the operator's tools, as a regression of the fix of [storage-2](storage-2-store-of-another-cluster.md).

**Symptom.** Release 0.3 stopped after a wiped replica's first write to its history, and before its first checkpoint. `selex migrate` printed `ready`, and every start then refused the history.

**Cause.** Only a checkpoint shows the cluster of an earlier release's history, and the start assumed that no release writes one without the other. `migrate` also did not compare a checkpoint with `cluster.toml`.

**Fix.** A replica without a checkpoint renames such a history, and fetches it from its peers as after a wipe. Beside a checkpoint of the present release, it is still refused. `migrate` shares the start's check of the checkpoint.

**Tests.** `replica_starts_with_an_old_history_and_no_checkpoint` and `migrate_refuses_the_checkpoint_of_another_cluster`.
