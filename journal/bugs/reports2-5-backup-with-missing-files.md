# reports2-5, reports2-16: a backup reported success although it could not be restored

**Found by** a model tester that tried bug reports of other projects.

**Symptom.** After a cleanup had deleted unchanged files, every update reported success and `/readyz` was 200, while `restore` and `audit` failed (reports2-5).
`--update --verify` accepted a dataset's file with extra bytes, which `audit` refused (reports2-16).

**Cause.** An update skipped each bucket and dataset whose digests had not changed, without looking at its file. The check of a dataset read only the expected length.

**Fix.** The writer keeps each file's length and modification time from when it last wrote or verified it. A new process accepts a file that has its listed length and is no newer than the checkpoint file.
An update reads and repairs every other file, and fails if one changes before the commit. `--verify` only clears that table. A longer dataset file is truncated, in an archive too.

The same table fixes a case that no tester had shown: a verifying pass that moved to a later checkpoint within a bucket forgot the damage in the rest of that bucket.

The change time would also follow hard links and permissions, so a daily `cp -al` would cause a full verification. Damage that leaves the modification time unchanged still needs `--verify`.

**Cost.** Three `stat` calls per bucket and update. The first update after a copy that does not keep times reads the whole backup.

**Tests.** `every_update_repairs_the_files_that_another_program_has_changed`, `update_fails_if_a_file_is_deleted_while_it_runs` and `update_repairs_a_dataset_that_is_missing_padded_or_overwritten`.
