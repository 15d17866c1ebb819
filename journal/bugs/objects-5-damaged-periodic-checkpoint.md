# objects-5: a scrub reported a damaged periodic checkpoint as repaired

**Found by** a model review, and reproduced in the history's test fixture.

**Symptom.** The history was complete without the item. Each such loss doubles the records that an archiver can need before it verifies them with this replica's next checkpoint.

**Cause.** A periodic checkpoint was fetched only along with missing records.

**Fix.** The replica asks all peers for their first checkpoint that covers the same records, and stores the nearest valid one after 3 s, or else its own latest. The history is incomplete until then.

**Test.** `damaged_periodic_checkpoint_is_replaced_by_the_nearest_valid_one`.

**Cost.** A new message between replicas, `PeriodicCheckpointRequest`.
