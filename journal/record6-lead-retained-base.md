# record6-lead: a stored base is not deleted

**Found by** the simulator's seed 9610220, while testing [record6-1](record6-1-changed-pages-saturate-a-refill.md). It also fails with that fix disabled.

**Symptom.** After 30 s of waiting, replica 4 still stores one superseded version. That costs disk space only.

**Cause.** `store_base` wrote that version, and the seed passes without its writes. Why no prune deletes it is not diagnosed. `is_usable_base` does not check that the worker holds the bucket, and
forgets releases once no job is open.

**Open.** The seed shows it. It has no test, since any change of timing changes a seed's run.
