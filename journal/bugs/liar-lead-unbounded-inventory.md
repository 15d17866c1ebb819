# A peer's inventory of the history had no bound on its epochs

**Found by** a model tester of lying replicas, by reading.

**Symptom.** Not seen on a cluster. A liar could make each replica decode and keep a set as large as a frame.

**Cause.** The decoder had no limit for the field.

**Fix.** It refuses more than 16,384 epochs, and a replica announces its newest 16,384.

**Tests.** `inventory_with_too_many_epochs_is_not_decoded`.

**Cost.** Certificates from over 16,384 replacements ago are not fetched again.
