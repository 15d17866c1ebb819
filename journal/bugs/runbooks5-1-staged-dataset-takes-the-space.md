# runbooks5-1: after a failed upload, a wiped worker never got the active dataset

**Found by** a model tester of the operator's tools.

**Symptom.** The disks had space for one version but not for two, so a replacement failed and stayed staged. A worker that was wiped later stayed `repairing` with an empty disk.

**Cause.** All versions competed for the disk's space in the order of their first responses. Peers had the staged version's digests, so its transfer could reserve the space although nobody had a chunk.

**Fix.** An active version reserves its space as soon as its file is found incomplete, without a source. Transfers of staged and former versions, uploads included, wait for that.

**Test.** `active_version_gets_the_disk_space_before_a_staged_or_former_one`. The tester's script reports the bug absent.

**Cost.** After a worker's start, those transfers wait until the active versions have been verified. A staged file that is already on the disk is not deleted for an active one.
