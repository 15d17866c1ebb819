# core-7: a restart replaced a repaired chunk of the history by its damaged copy

**Found by** a model tester of the core, after a tester of storage had suspected it.

**Symptom.** A replica repaired a damaged chunk and restarted. It was healthy and passed a scrub, and the next read found the same damage.

**Cause.** The damaged item stayed in its segment's index file, and a start prefers the segment with the higher number.

**Fix.** A read that finds damage removes the item from the index file, durably, before it reports the damage. It closes the segment if that is active, since a replay would end at a damaged header.

**Tests.** `next_start_lists_all_but_the_item_that_was_found_damaged`.

**Cost.** One rewrite of an index file for each damaged item.
