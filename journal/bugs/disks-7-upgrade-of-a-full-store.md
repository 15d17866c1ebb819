# disks-7: a full store did not start after the upgrade

**Found by** a model tester of disks.

**Symptom.** Workers whose disks release 0.3 had filled exited at every start, with no space for `ADOPTED`.

**Cause.** A start wrote the marker files before anything could free space.

**Fix.** On a full disk, a store of an earlier release stays unbound until a later start. Its versions still need confirmation before they supersede others. A coordinator binds its checkpoints only after its history.

**Tests.** `full_store_of_an_earlier_release_is_usable_and_is_bound_at_a_later_start`.

**Cost.** Until that start, another cluster would treat the store as one of release 0.3 instead of refusing it.
