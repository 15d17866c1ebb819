# closed-2: a refused start bound another cluster's data directory

**Found by** a model tester of the fix of [runbooks-2](runbooks-2-upgrade-of-a-refilling-replica.md), as its regression.

**Symptom.** A replica started on another cluster's data of release 0.3, which had no checkpoint. It bound all stores before it refused the agreement log, and the directory's own cluster then refused them.

**Cause.** The log is opened only once there is a checkpoint.

**Fix.** A replica without a checkpoint checks the log's owner before it changes a store.

**Test.** `replica_without_a_checkpoint_refuses_a_foreign_log_before_it_binds_a_store`.
