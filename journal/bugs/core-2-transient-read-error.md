# core-2: a transient read error deleted an intact version

**Found by** a model tester of the core, after a tester of storage had suspected it.

**Symptom.** Reads failed with `EIO` for 2 s on one replica, and later on another. 11 of 80 portfolios were lost, although both disks were intact.

**Cause.** Any `EIO` counted as damage, which removes the version durably. Compaction replaced such a page with zeros.

**Fix.** A read is tried three times within 110 ms, and after each failure the store reads its `FORMAT` file from the device. If that fails too, the process exits.

That was not enough for a failure of a part of the device, such as one member of a striped volume. So only wrong bytes remove a version now. One with an unreadable page is reported as damaged and counts as absent, but keeps its record and pages until a copy replaces it. The scrubber reads such pages again, and compaction skips their segments.

**Tests.** `read_error_is_damage_only_if_it_persists_on_a_working_device`, `unreadable_version_is_absent_until_it_is_readable_or_written_again`, `compaction_keeps_and_reports_unreadable_pages`.

**Cost.** 110 ms for each read of a bad sector. If the process restarts before the repair, the sector is unnoticed damage again until its next read.
