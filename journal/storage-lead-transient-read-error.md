# A transient read error deleted an intact version

**Found by** a model tester of storage, by reading.

**Symptom.** Not seen on a cluster. With an injected `EIO`, the store removed the version durably.

**Cause.** Any `EIO` counted as damage, and compaction replaced such a page with zeros.

**Fix.** A read is tried three times within 110 ms, and after each failure the store reads its `FORMAT` file from the device. If that fails too, the process exits and removes nothing. A longer failure of single blocks cannot be told from bad sectors, and is still repaired from peers.

**Tests.** `read_error_removes_a_version_only_if_it_persists_on_a_working_device`.

**Cost.** 110 ms for each read of a bad page.
