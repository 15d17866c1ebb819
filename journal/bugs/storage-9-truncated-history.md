# storage-9: a truncated history segment counted as complete

**Found by** a model tester of storage.

**Symptom.** A replica started with an empty closed segment, reported a complete history, and the archive got a gap.

**Cause.** The start trusted the index file, which outlived damage to its segment.

**Fix.** An index that reaches beyond its segment is rebuilt. `selex scrub` [finds other damage](storage-4-scrub-skipped-journals.md).

**Tests.** `items_beyond_the_end_of_a_truncated_segment_are_not_listed`.

**Cost.** One sync for each index that is rebuilt.
