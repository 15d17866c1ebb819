# workers2-1: a drain ignored datasets

**Found by:** A model tester (workers2).

**Symptom:** `drain --worker` said "can be stopped" while the new workers had only a part of the risk arrays. Removing the old ones on all replicas lost every copy.

**Cause:** The drain counted only buckets.

**Fix:** It also counts the versions that a remaining worker lacks, and waits until the replica is complete, which a coordinator of 0.5 reports too. A dataset's transfer counts as
progress. A draining worker need not get a version, so a full disk does not block its own drain. See [the decision](../safe-to-stop.md).

**Test:** `drained_workers_keep_executing_and_may_not_stop_until_their_successors_have_the_version` in the simulator, and `worker_may_stop_only_if_its_replica_is_complete_without_it` in selex-client.

**Cost:** A drain lasts as long as the transfer.
