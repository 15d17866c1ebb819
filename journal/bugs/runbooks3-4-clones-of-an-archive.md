# runbooks3-4: two block-level copies of an archive shared one position

**Found by** a model tester of the runbooks. [A first fix](runbooks3-2-positions-of-archivers.md) covered copies whose original is visible.

**Symptom.** Both advanced one entry, so the replicas released records that the slower one lacked.

**Cause.** A clone at the same path on another host has the same files, inode and path as the original in a restarted container. So has a clone whose original is not mounted, and a renamed directory.

**Fix.** The order sees both. An acknowledgement states the highest position that its own directory may have acknowledged, and is refused if the entry is beyond that. That archive then saves a new identifier, and attaches as a further archiver.
Only a run's first acknowledgement from the entry's own host and path is exempt, since an archive may be restored in place.

A token that each run replaces would need a durable list of earlier tokens for a crash between its order and its saving. A new identifier for each host name would leave a stale archiver after each restart of a container.

**Tests.** `entry_that_another_copy_has_advanced_is_replaced_only_by_a_new_run_at_its_location` and `block_level_clone_on_another_host_gets_its_own_position`.

**Cost.** Nine bytes in each acknowledgement. An older snapshot that is restored under another host name is a further archiver, and prints the command that detaches the former one.

**No fix is possible** for an original that has acknowledged nothing since the copy. Until it does, every input of the clone and of the cluster is that of a restarted container, so the clone continues the entry.
The original has the history's retention to return, like a copy that has never run. Deleting the clone's `archiver.id` avoids that.

**Expected to fail:** `block_level_clone_at_the_same_path_on_another_host_gets_another_identity`, which shows that case.
