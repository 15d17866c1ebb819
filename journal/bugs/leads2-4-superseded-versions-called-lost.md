# leads2-4, export-2: leases that ended too early or too late

**Found by** model testers of earlier leads and of the operator's tools.

**Symptom.** Replicas were wiped in turn during a slow backup, or it paused beyond its lease. It saved an incomplete backup, whose `restore` called intact objects lost and advised omitting them (leads2-4).
`export` never released its lease, so the next `drain --worker` waited for a minute and timed out (export-2).

**Cause.** A refill fetches only current versions, and the backup kept its checkpoint although the replicas refused its lease. Each caller had to release a lease itself, and only the backup's successful path did.

**Fix.** A refused lease counts as expiring. If versions are unavailable all the same, the backup asks for the latest checkpoint, and makes another pass if that has superseded one of them.
`restore` says that no replica delivered an object, and advises a new backup first.

A lease is released when its last reader is dropped, and each command waits up to 250 ms for that before it exits, also after an error or a signal.

**Tests.** `version_that_is_superseded_and_deleted_during_a_backup_is_no_loss` and `last_reader_of_a_checkpoint_releases_its_lease`.
