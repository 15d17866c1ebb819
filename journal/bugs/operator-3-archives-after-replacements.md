# operator-3 and operator-17: intact archives were rejected after replacements

**Found by** a model tester of the operations.

**Symptom.** After more than f replacements, `audit`, `history`, `load` and `restore` called an intact file invalid. An archive of release 0.2 could not be continued.

**Cause.** Trust went only forwards, in steps of at most f replacements, from a `cluster.toml` that described the first file ever written. A backup was verified apart from its archive.

**Fix.** Damage and forgery are separate checks. Each certificate is verified against its own membership. With a trusted cluster file, a file must also be signed by trusted
members, or be linked by the running hash to a later file that is. Such a link authenticates records, but no membership. A backup is verified against the memberships
to which the archive leads. An archiver that gets no connecting certificate in 20 attempts uses one of the current members.

**Tests.** `archive_and_backup_verify_under_the_first_and_the_last_membership_and_after_pruning`, `archive_continues_if_no_replica_has_the_certificates_of_earlier_epochs`.

**Cost.** With a recent cluster file, reading an old range also reads the files up to that membership. Such a file cannot authenticate a backup from over f replacements before it; the error says so.
