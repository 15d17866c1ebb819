# upgrade6-2: deleting an archive's oldest files took what later requests need

**Found by** a model tester of the operator's tools, without any fault.

**Symptom.** Risk arrays were uploaded again after a bad upload. `find -mtime` then deleted their file, and a restore failed. It also deleted `cluster.toml`, after which every `archive --until-sequence` failed.

**Cause.** Both files kept the time of their first write.

**Fix.** Each activation sets its dataset's modification time. Each new history file sets those of `cluster.toml` and `archiver.id`.

A start also writes a missing `cluster.toml` again, from the first remaining file.

Model testers of earlier versions of this fix found three faults.

| Identifier | Symptom | Cause |
|---|---|---|
| fixes14-1 | After a deletion by age and a change of the host name, the archive attached again under a second identifier, and the first one filled the history | That version wrote a missing `cluster.toml` again, and ignored `archiver.id` |
| fixes14-2 | A dataset's file of another owner ended every run | An explicit time needs the file's owner. `UTIME_NOW` needs only write access |
| fixes16-1 | An archive that had already lost `cluster.toml` failed again | The second version only set its time |

**Tests.** `archive_keeps_what_later_requests_need_if_its_files_are_deleted_by_age` and `user_touches_a_writable_file_of_another_owner`.
