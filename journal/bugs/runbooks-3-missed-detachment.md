# runbooks-3: a replica that was paused during `archive --detach` stayed attached

**Found by** a model tester of the runbooks.

**Symptom.** It kept the archiver's position, refused a client that wrote much, and released no record for its age. By the code, one that missed a new archive after a detachment protected no record.

**Cause.** After one acknowledgement, a process never again took the archiver's position from its peers.

**Fix.** An acknowledgement overrides the peers' inventories for 10 s. A peer that has released unarchived records for space also reports no archiver, so such a peer does not count towards a detachment of a replica that has heard from the archiver.

**Test.** `missed_detachment_or_attachment_is_adopted_from_the_peers` and `peers_that_have_released_unarchived_records_do_not_detach_the_archiver` (protocol).

**Cost.** If replicas that missed a detachment and liars together exceed f, the others attach again, as they already did after a restart. That only protects records, and a further `--detach` ends it.
