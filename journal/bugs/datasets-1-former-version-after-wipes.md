# datasets-1: Wipes could lose a replaced version that the archiver still needed

**Found** by a review, and shown by the scenario `unarchived_version_outlasts_a_wipe_of_each_replica`. It is fixed.

**Cause.** The replicated state named only the active and the staged versions. A replica kept a former one because it had seen it, or had found its file. A wiped or replaced
replica knew neither, so it refilled the unarchived history, but not the versions that this history activates, and reported itself healthy. Once every holder had lost its disk, the archiver
could not pass the activation. Accepted results and backups were not affected.

**Fix.** `DatasetTable` lists the last 128 formerly active versions, each with the request that removed it (52 bytes each, and nothing for a cluster without datasets). Workers fetch those
that were removed after the archiver's position, and a replica is complete only with them. The archiver's position is not replicated, so the list cannot be cut there and needs a fixed limit.

A version may exist nowhere, as when an archiver resumes after `archive --detach`. Each history inventory therefore names the listed versions that its sender lacks, and a replica
does not wait for a version that 2f peers lack. An activation leaves 2f + 1 copies, so f faults cannot cause that. A worker now reports a version only after its first check of the file,
since restarted holders would otherwise count as lacking it.

| Rejected without a trial | Why |
|---|---|
| Scan the refilled history for activations | It needs no limit, but must decode all unarchived records after each start |
| Give up on a version after a timeout | A slow transfer would end in a healthy replica without the version |

**Limit.** After more than 128 replacements without the archiver, wipes of all holders can still lose the oldest versions.
