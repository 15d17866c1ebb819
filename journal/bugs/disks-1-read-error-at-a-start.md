# disks-1: a read error at a start deleted intact segments

**Found by** a model tester of disks.

**Symptom.** Reads of the object journal failed for 1 s while the replicas started. They removed every segment, and all 81 objects were lost.

**Cause.** K2's fix took unreadable blocks in the last 1 MiB of any journal or history segment for a torn tail. The crash log was likewise emptied after `EIO`.

**Fix.** A read error fails the start. K2's unreadable blocks turned out to be delayed allocations that the failed writeback never completed. `FIEMAP` shows that, while `SEEK_HOLE` does not and evicting the pages changes nothing. Only a block that is still unallocated after a successful sync reads as zeros now, in every store. Truncating the file after the failed sync also worked, but needs the process to survive until then.

An unreadable history index is rebuilt only if its whole segment is intact.

**Tests.** `store_does_not_open_while_a_short_journal_is_unreadable`, `unreadable_journal_does_not_count_as_a_damaged_checkpoint`, `unreadable_segment_without_an_index_fails_the_start_and_is_kept`, `unreadable_index_is_rebuilt_only_from_an_intact_segment`; for K2, `store_opens_after_a_failed_sync_on_a_thinly_provisioned_device`.

**Cost.** As in 0.3, a permanently bad sector in a replayed file keeps the process down until its data directory is emptied. One `unsafe` ioctl.
