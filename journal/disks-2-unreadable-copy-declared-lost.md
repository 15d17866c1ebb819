# disks-2: a write during a read error made an intact object lost

**Found by** a model tester of disks.

**Symptom.** Reads of the segments failed for 8 s on all replicas. The 20 portfolios that got a deposit meanwhile stayed lost.

**Cause.** The search for a lost version used the presence check, which hides an unreadable version so that it is fetched again. So its holders stated that they had no copy.

**Fix.** The check has a separate result for an unreadable copy, and a worker with one does not answer the search. A removed or truncated file still shows that the copy is gone. A timeout would turn a longer outage into the same loss.

**Tests.** `search_does_not_report_an_unreadable_version_as_absent`, `unreadable_copy_exists_until_its_file_is_truncated_or_removed`.

**Cost.** If the last copy is on a permanently bad sector, a request on it stops checkpoints until an operator replaces the file.

**Expected to fail:** `checkpoints_continue_while_the_last_copy_of_an_object_is_on_a_bad_sector`.
