# runbooks3-5: a crashed worker's dataset counted as lost, so its disk could be erased

**Found by** a model tester of the runbooks.

**Symptom.** All replicas moved to new workers while an absent archiver needed a former version of a dataset. The old workers crashed during the transfer, with intact disks.
The replicas became healthy, `remove-worker` permitted each erasure, and the archive could never pass that version's activation.

**Cause.** A replica reported a version as missing if no connected worker had it, and the replicas stop waiting for a version that they all miss.

**Fix.** A version is missing only if every configured worker has reported that.

**Cost.** If such a worker's disk is really lost with the last copy, its replica stays `repairing` until its entry is deleted by hand.

**Test.** `former_version_is_not_missing_while_a_configured_worker_is_down`.
