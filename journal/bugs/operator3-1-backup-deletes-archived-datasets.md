# operator3-1: a backup's update deleted the datasets of an archive in its directory

**Found by** a model tester of the operator's tools.

**Symptom.** `archive` and `backup --update` took turns on one directory. The update deleted every archived dataset but the active one, and `audit` failed for good.

**Cause.** A new archive accepted a directory whose `cluster.toml` equals its own, as a backup's does. Both keep datasets in `datasets/`, of which an update removes those that its checkpoint does not name.

**Fix.** A new archive refuses a directory with a backup, and an update one with an archive. A new backup already needed an empty one.

**Test.** `archive_and_backup_refuse_to_share_a_directory`.

**Cost.** A backup that already shares its directory must be taken again in another.
