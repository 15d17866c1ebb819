# runbooks3-1: a removed worker took buckets again, and erasing it lost deposits

**Found by** a model tester of the runbooks, in [the fix](../safe-to-stop.md) of workers2-2.

**Symptom.** After `remove-worker` had said that the disk could be erased, the worker's sibling died, or `drain --cancel` ran. The worker took its buckets back, and the replica was healthy.
Erasing it and one further permitted disk lost 7 to 15 of 100 portfolios.

**Cause.** The coordinator read `workers` only for a new connection, so a removed worker stayed a drained one. A replica whose only worker was drained also used no tolerated fault.

**Fix.** The coordinator closes the link of a worker that its settings no longer have. `remove-worker` returns only after that, and once the other workers have all the data; otherwise it restores the entry.
A replica whose connected workers are all draining counts as drained in the check of a stop.
At first it also lowered the tolerated faults in status while such a worker held the buckets and had to keep running. The reproduction of workers2-6 showed that; see `last_worker_that_must_keep_running_uses_no_tolerated_fault`.

**Cost.** `remove-worker` takes 2 to 3 s longer. Under a coordinator of release 0.5, the worker must be stopped first.

**Tests.** `drain_of_a_worker_outlasts_its_link_and_ends_with_its_process` and `replica_whose_only_worker_is_drained_uses_a_tolerated_fault`.
