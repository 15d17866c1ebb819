# searches-3: a search stores a copy in a released bucket

**Found by** the simulator's seed 40204314, on 706f00bc.

**Symptom.** A replica keeps one version of an object that it does not maintain. That costs disk space only.

**Cause.** A release cancelled a search's load, as in [searches-2](searches-2-successful-searches-never-end.md), but not its earlier presence check. That check's result started a load while the release was still queued, and the copy was written after it.

**Fix.** No such load starts while a release of its bucket is queued. The search is repeated.

**Test.** `search_loads_no_copy_while_its_release_is_queued`. The seed passes on that commit with the fix.
