# memory-1: a replica started with too little memory and no message

**Found by** a model tester.

**Symptom.** With a limit of 512 MiB and the default cache of 384 MiB, a replica started and then needed over 800 MiB.

**Cause.** The check compared only the cache with the limit.

**Fix.** A worker needs 1 GiB beyond its cache to start, and warns below the 2 GiB that full load takes. The check does not cover what a coordinator needs for a large state.

**Tests.** `limit_must_cover_the_cache_and_the_rest_of_the_process`.

**Cost.** With the default cache, a process needs a limit of 1.4 GiB even for a small state.
