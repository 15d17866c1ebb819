# storage-9: a truncated or damaged history segment counted as complete

**Found by** a model tester of storage.

**Symptom.** A replica started with an empty closed segment, reported a complete history, and the archive got a gap. By reading, a start could also prefer a damaged chunk to its repaired copy.

**Cause.** The start trusted the index file, which outlived damage to its segment.

**Fix.** An index that reaches beyond its segment is rebuilt. A read that finds damage removes the item from the index file, durably, before it reports the damage.

**Tests.** `items_beyond_the_end_of_a_truncated_segment_are_not_listed`, `next_start_lists_all_but_the_item_that_was_found_damaged`.

**Cost.** One sync for each index that is rebuilt.
