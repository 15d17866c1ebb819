# restores-5: a read error made the archiver report a gap

**Found by:** a model tester of the fixes to restores and the book. It is the remainder of disks-3.

**Symptom:** While reads of the history failed on all replicas for 5 s, the archiver exited with `GAP IN THE ARCHIVE`. The records were intact.

**Cause:** A replica reported a record as discarded once its peers lacked it, although it was still retrying its own copy.

**Fix:** A failed retry now tells wrong or missing bytes from a read error. A record counts as discarded only after the former.

**Tests:** `records_that_no_replica_can_read_are_not_reported_as_discarded`, `records_that_every_replica_has_lost_are_reported_as_discarded`
and `item_is_lost_only_if_its_bytes_are_wrong_or_missing`.

**Cost:** One more read per failed retry. If the read errors are permanent, the archiver keeps retrying instead of reporting a gap. A true gap
is reported up to one second per damaged item later.
