# storage-8: a process went on writing to removed files

**Found by** a model tester of storage.

**Symptom.** A running worker's data directory was emptied. It stayed healthy, passed a scrub and claimed new writes, which a restart lost.

**Cause.** Reads, writes and syncs succeed on a removed file.

**Fix.** After each sync, the stores and the agreement log check that the path still names the file. Four times a second, each process checks its stores' directories. It exits if one fails. The scrubber opens files by path.

**Tests.** `sync_fails_once_a_file_that_it_writes_has_been_removed`, `write_to_a_removed_file_fails`, `scrub_restores_a_removed_segment_that_is_open_and_fails_in_an_emptied_directory`, `idle_replica_exits_when_one_of_its_stores_is_removed`.

**Cost.** Two `statx` calls per sync. A process also exits if its data directory is renamed.
