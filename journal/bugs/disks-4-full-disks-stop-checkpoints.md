# disks-4, disks-5: nearly full disks stopped checkpoints for good

**Found by** a model tester of disks, in the fixes of [K15](K15-lost-copies-of-a-substitute.md) and [storage-6](storage-6-lease-fills-disks.md).

**Symptom.** After a start without one replica, the others copied its objects until under 128 MiB were free, and no checkpoint became stable again. Workers that started with so little space never deleted their outdated copies.

**Cause.** K15's copies ignored the free space. Below 128 MiB a worker wrote nothing, although only new stable checkpoints let it release copies.

**Fix.** Without its reserve, a worker makes those copies only if they total at most 32 MiB. Otherwise its replica stays `repairing` until others have them.
Below 128 MiB a worker still writes, one version at a time, and compacts nearly all garbage. It stops only below 32 MiB. Status warns of both states.

**Test.** `start_without_one_replica_copies_its_objects_only_to_disks_with_space`, `workers_that_start_on_full_disks_write_checkpoints_and_delete_outdated_copies`.

**Cost.** On nearly full disks, a restarted replica can be `repairing` for as long as another is absent. If most replicas start with under 32 MiB free, an operator must free space.
