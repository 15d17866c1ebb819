# datasets-1: Wipes can lose a replaced version that the archiver still needs

**Found** by a review, and shown by the scenario `unarchived_version_outlasts_a_wipe_of_each_replica`. It is open.

**Cause.** The replicated state names only the active and the staged versions. A replica keeps a former one because it has seen it, or has found its file. A wiped or replaced
replica knows neither, so it refills the unarchived history, but not the versions that this history activates, and reports itself healthy. Once every holder has lost its disk, the archiver
cannot pass the activation. Accepted results and backups are not affected.

**Remedy.** Upload the same file again under any name. Workers serve a dataset by its digest, so the archiver should then continue. This was not tested.

**A fix** needs the former versions in the replicated state, or a scan of the refilled history. A replica must then also become healthy if no peer has the version, as after `archive --detach`.
