# operator-11, storage-11: a load that failed in its last step could not be repeated

**Found by** model testers of operations and of storage.

**Symptom.** The write of the checkpoint failed. The next `selex load` said that the directory already had objects.

**Cause.** Any object counted as a finished load, but the stores become durable one after the other.

**Fix.** Each store has a `LOADING` file until all are durable, and a load discards the data of a store that has one. A start removes the file, so no load discards what a process has used.

**Tests.** `load_that_failed_to_write_its_checkpoint_can_be_repeated`, `load_discards_an_uncommitted_one_unless_a_process_has_used_it`.

**Cost.** A few syncs per load.
