# operator-10: a second archiver caused a gap in the first archive

**Found by** a model tester of the operations.

**Symptom.** One run of `archive` on an empty directory made the replicas release records that no archive had.

**Cause.** An archiver acknowledged only its last record, and the replicas took the maximum.

**Fix.** It acknowledges its range. A range counts only if it begins at or before the present position. Otherwise the archiver warns, and names the remedy.
One position per archive was rejected: each mistyped directory would then block clients until someone detached it.

`archive --detach` also asked only the members in its cluster file. It now follows the membership first.

**Tests.** `second_archive_releases_no_record_from_before_its_base`, `detachment_reaches_the_members_that_the_cluster_file_lacks`.

**Cost.** Abandoning an archive for a new one needs `archive --detach`. Of two overlapping archives the more advanced one still counts, since it has the records.
