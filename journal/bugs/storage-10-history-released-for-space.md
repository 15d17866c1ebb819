# storage-10: history that was released during seconds of low disk space stayed missing

**Found by** a model tester of storage.

**Symptom.** Three replicas in turn had little free space for 4 s. Each released its oldest records, forgot the archiver and stayed healthy. The loss of the fourth disk left a gap in the archive.

**Cause.** The size limit follows the free space, but the position up to which records were released only rose.

**Fix.** A replica distinguishes a release for space from one for age. Once the last released chunk fits with 1/32 of the limit to spare, and a peer offers it, those records are a gap again. The replica is incomplete until it has fetched what fits, and restores the archiver's position. Meanwhile, that position still keeps later records from expiring. Records that all replicas release at the same time are still lost.

**Tests.** `records_that_were_released_for_space_are_fetched_again_once_they_fit`.

**Cost.** A replica at its size limit is briefly `repairing` when its free space grows. A lying peer can extend that to 10 s.
