# leads2-8: two full disks, a wipe and a restart made all replicas forget the archiver

**Found by** a model tester of earlier testers' leads.

**Symptom.** The only archiver was away, and two replicas with nearly full disks released their oldest unarchived records. After a wipe of the third and a restart of the fourth,
all concluded that no archiver existed. The fourth deleted the last copy, and the archive ended with a gap.

**Cause.** A replica that had released an unarchived record reported and stored no position, which its peers counted as a detachment. A refill also took records for absent
once 2f + 1 replicas had lacked them for 10 s, although one peer still served them.

**Fix.** Only a detachment removes a position. Release 0.5 still omits a passed one, so its denial counts only if it retains the records after the claimed position.
An unarchived record is absent only if every peer lacks it. A replica with a full disk stops its refill, and releases its copy only if f + 1 peers have *all* unarchived records.
It fetches them again once its disk has twice the space at which it released them.

**Tests.** `position_is_reported_and_stored_after_a_release_for_space`, `passed_positions_of_release_0_5_are_no_detachment`, `unarchived_records_are_not_absent_while_one_peer_has_them`,
`full_disk_keeps_its_copy_unless_four_peers_have_all_unarchived_records`, `records_that_were_released_for_space_are_fetched_again_once_the_disk_has_space`.

**Cost.** A replica that has released unarchived records still counts its history as full, so f + 1 such replicas refuse all clients until the archiver catches up.
