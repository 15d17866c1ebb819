# upgrade6-1: an attached archive without its files skipped records

**Found by** a model tester of the operator's tools, without any fault. It is a regression from release 0.5, which warned and kept the records.

**Symptom.** All history files were moved to other storage between two runs. The next run started at the present under the same identifier and succeeded. The replicas released the 713 records in between, and a restore failed later.

**Cause.** A directory without history files was a new archive, but its identifier comes from `archiver.id` or the directory itself. The order accepts any rise of a position.

**Fix.** A new archive is refused, before it writes anything, if its first checkpoint lists its identifier. The error names both ways out: put the newest file back, or detach.

A new identifier would also keep the records. But it starts a second archive in that directory, and a periodic job would go on succeeding until the first one's records fill the history.

**Cost.** After a detachment, that directory is refused until the next stable checkpoint, about a second later.

**Test.** `attached_archive_without_history_files_continues_only_with_them_or_after_a_detachment`.
