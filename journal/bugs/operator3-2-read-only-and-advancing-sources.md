# operator3-2, operator3-3: a restore or an audit failed on intact files

**Found by** a model tester of the operator's tools.

**Symptom.** A backup with risk arrays on a squashfs image failed with "Invalid argument" (operator3-2). An audit or a drill with the continuous backup failed
if that advanced meanwhile, in 13 and 9 of 334 runs with a small archive (operator3-3).

**Cause.** Every check of a dataset's file synced it first. The audit listed and verified the archive before it opened the backup, which can also be about a second ahead of the archiver.

**Fix.** A source is only read; a copy is still synced and read from the device. Both commands open the backup at once, and then add the archive's new files until they reach it.

**Cost.** A backup beyond the end of a stopped archive is refused after 3 s.

**Tests.** `source_is_read_from_a_file_system_that_cannot_sync` and `archive_that_was_listed_before_a_backup_adds_the_files_that_reach_it`.
