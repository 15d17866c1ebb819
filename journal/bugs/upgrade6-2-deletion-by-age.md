# upgrade6-2: deleting an archive's oldest files took what later requests need

**Found by** a model tester of the operator's tools, without any fault.

**Symptom.** Risk arrays were uploaded again after a bad upload. `find -mtime` then deleted their file, and a restore failed. It also deleted `cluster.toml`, after which every `archive --until-sequence` failed.

**Cause.** Both files kept the time of their first write.

**Fix.** Each activation sets its dataset's modification time. An archiver writes a missing `cluster.toml` again, from its first remaining file.

**Test.** `archive_keeps_what_later_requests_need_if_its_files_are_deleted_by_age`.
