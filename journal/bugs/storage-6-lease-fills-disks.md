# storage-6: a backup's lease filled all disks for good

**Found by** a model tester of storage.

**Symptom.** After one slow backup under a price feed, all four workers ran out of space, and exited at every start. 98% of each disk was superseded versions.

**Cause.** A lease stopped pruning whatever the free space. Pruning then came only with a new stable checkpoint, which needs writes, and a store removed segments only after writing their records.

**Fix.**

- Below the reserve, a lease ends as soon as it keeps a superseded version. A cluster without writes can still be backed up from a nearly full disk.
- The coordinator prunes when a worker joins or a lease ends, and each second while a disk is below its reserve.
- Below the reserve, the store removes emptied segments before any write, and compaction uses at most half of the free space.
- Unstable checkpoints can fill a disk too. With under 128 MiB free, a worker now holds back its writes instead of exiting, and still claims what it has.

A finished reader still does not release its lease, which lasts another minute.

**Test.** `lease_ends_when_it_keeps_versions_on_a_nearly_full_disk`, `restarted_worker_prunes_without_a_new_checkpoint`, `full_disks_get_no_writes_until_space_is_free`, `store_on_a_full_disk_frees_its_superseded_versions` (store).

**Cost.** A backup or export can fail if the writes during it exceed the disks' free space. The last 128 MiB of a disk hold no objects.
