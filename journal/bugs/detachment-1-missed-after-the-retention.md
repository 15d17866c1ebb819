# detachment-1: a replica that missed a detachment stayed attached once its peers had released the records

**Found by** a model tester of the fix of [runbooks-3](runbooks-3-missed-detachment.md).

**Symptom.** A replica was paused during `archive --detach`, while unarchived records were past their retention. It kept the archiver's position, and released no record for its age.

**Cause.** The detachment let the peers release those records. They then looked like peers that had released them for space, which do not count towards a detachment.

**Fix.** An inventory states whether the process has seen a detachment. If the peers have restarted since, the replica keeps protecting the records until its own restart or a further `--detach`.

**Tests.** `missed_detachment_is_adopted_after_the_peers_have_released_the_records`, `release_for_space_is_not_reported_as_a_detachment` (protocol).
