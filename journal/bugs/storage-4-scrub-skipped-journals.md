# storage-4: a scrub read only the objects' pages

**Found by** a model tester of storage.

**Symptom.** One bit flipped in an object journal. The scrub passed, and the next start lost the rest of that file.

**Cause.** Journals, the checkpoint store, the agreement log and the history were read only at a start or on demand.

**Fix.** Each pass of a worker also verifies the journal's frames and the marker files. `selex scrub` also has the coordinator verify its three stores. A damaged journal is rewritten from memory. Damaged history is fetched again. After damage to the agreement log the votes go to a new segment, and the replica is not healthy until a later checkpoint covers the lost blocks. Torn tails from before the start do not count as damage.

**Tests.** `scrub_rewrites_a_journal_with_a_flipped_bit_but_not_one_with_a_torn_tail`, `scrub_finds_a_damaged_batch_and_the_next_segment_has_the_journal`, `scrub_finds_and_repairs_damage_in_every_other_store`.

**Cost.** `selex scrub` takes as long as reading the whole history, if that is slower than the objects.
