# datasets-2: a version that was still needed was deleted after a start

**Found by:** A model tester (leads2), by reading. Both cases were then shown by the tests below, not on real processes.

**Symptom:** (1) The first block after a start or a state sync read a version and replaced it, which needs a faulty leader. Its readers then lacked the version.
(2) A restart of each coordinator during a backup deleted the version of the leased checkpoint.

**Cause:** (1) `DatasetKeeper` compared each block's table with the last one that it had seen, which was empty before the first tick. It also took a version that one block activated
and removed for one that was never active. (2) Leases are only in memory. Objects are kept until an earlier lease may have been renewed, but datasets were not.

**Fix:** The keeper first records the stable checkpoint's table. It lets workers delete nothing while a lease of an earlier process may exist.

**Test:** `versions_that_the_first_block_replaces_stay_readable` in replicator/datasets.rs, and `version_of_a_leased_checkpoint_outlasts_a_restart_of_each_replica` in the simulator.

**Cost:** After a restart, former versions stay on disk for 12 s more, or until that backup ends.
