# disks-3: a read error removed intact history records

**Found by** a model tester of disks.

**Symptom.** Reads of the history failed for 3 s on all replicas. The archiver reported a gap, also after a restart.

**Cause.** An unreadable frame was removed from its index file like a wrong one, and a segment without other items was deleted.

**Fix.** Only wrong bytes change the index file. The replica still fetches the item, but keeps its segment until the item is replaced or expires, and takes it back once a read from the device succeeds. A failed read closes the active segments up to its own, so that the next start prefers the replacement.

**Tests.** `next_start_lists_an_unreadable_item_before_its_replacement`, `unreadable_items_keep_their_segments_until_they_are_readable_or_replaced`.

**Cost.** One retry a second while an item is missing. The false gap while no replica can read a record is restores-5.
