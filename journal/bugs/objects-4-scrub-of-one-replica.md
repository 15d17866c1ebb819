# objects-4: `selex scrub --replica` had no time limit

**Found by** a model review of [storage-5](storage-5-scrub-hangs.md), in the code.

**Symptom.** The command waits for as long as a replica reports progress, which a faulty one can do without end.

**Cause.** The only deadline came from the results of f + 1 other replicas.

**Fix.** After ten timeouts, the command reads the objects' sizes from a verified checkpoint, and the history's size from f + 1 replicas. It then waits for as long as all of that
takes at 2 MB/s, the rate of the background pass. A scrub of the other replicas would give a tighter limit, but is the load that `--replica` avoids.

**Test.** `only_selected_replica_fails_if_it_never_finishes`, `failed_estimate_is_repeated`.

**Cost.** A long scrub downloads one checkpoint's tables, and has no limit until that succeeds. The limit is 14 hours per 100 GB.
