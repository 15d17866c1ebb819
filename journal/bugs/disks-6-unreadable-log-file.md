# disks-6: a scrub left an unreadable file in the agreement log

**Found by** a model tester of disks.

**Symptom.** `selex scrub` reported the file as repaired, and the next start failed on it.

**Cause.** The scrubber only forgot the file, but a start reads every file. Files without a segment were not scrubbed.

**Fix.** A scrub reads every file. The log replaces an unreadable one once it could reuse it, so an intact file loses nothing. The scrub ends only after that.

**Tests.** `unreadable_file_is_replaced_once_it_holds_nothing_of_use`.

**Cost.** One vote waits for the preallocation of each replaced file of 8 MiB.
