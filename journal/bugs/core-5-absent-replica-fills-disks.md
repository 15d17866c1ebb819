# core-5: copies of an absent replica's buckets filled the other disks

**Found by** a model tester of the core.

**Symptom.** On disks with 20% free space, the other three replicas exited a minute after one crashed, and again at every start.

**Cause.** Substitutes copied the absent replica's whole buckets without looking at their free space.

**Fix.** Such a copy starts only on a worker that has reported its reserve as free. Any other write [stops before the disk is full](storage-6-lease-fills-disks.md).
That limit is now an eighth of a small store's size, so that a store on such a disk still writes checkpoints.

**Test.** `buckets_of_an_absent_replica_are_not_copied_to_a_nearly_full_disk`.

**Cost.** On nearly full disks, the absent replica's unchanged objects keep one copy fewer until it returns. Only the log shows the shortage.
