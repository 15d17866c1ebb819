# tools-8: a rolling restart made a running backup fail

**Found by** a model tester of the operator's tools.

**Symptom.** After two replicas had restarted in turn, a backup failed with "no replica delivered".

**Cause.** Leases are in memory. A restarted replica refused the renewal of one before its stable checkpoint, and pruned the versions.

**Fix.** A restarted replica deletes nothing for 12 s, unless a disk is nearly full. Until its first deletion, it keeps versions for a lease at any height. It does not
report such a lease as granted, since it cannot know what its previous process deleted. Wiping all holders in turn still fails a backup.

**Test.** `renewed_lease_survives_a_restart`.

**Cost.** 12 s of superseded versions after each start.
