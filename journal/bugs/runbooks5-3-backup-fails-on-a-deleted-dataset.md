# runbooks5-3: a backup failed if the replicas had deleted its dataset

**Found by** a model tester of the runbooks.

**Symptom.** After a pause that ended its lease, and a replacement of the risk arrays, a backup of a healthy cluster failed. Its advice to upload the file again would have put the old arrays in force.

**Cause.** The datasets were downloaded after the last pass, and only a missing object started another.

**Fix.** A dataset that no replica delivers starts another pass if a later checkpoint no longer has it. The error advises an upload only for the active version.

**Test.** `backup_moves_on_from_an_undeliverable_dataset_only_if_a_later_checkpoint_lacks_it`.

**Cost.** None. The backup moves on after one `--timeout`.
