# workers2-2: a reconnection ended a worker's drain

**Found by:** A model tester (workers2).

**Symptom:** After a pause of 4 s or a coordinator's restart, a drained worker took its buckets back. Its removal on f + 1 replicas lost 11 to 27 of 100 portfolios.

**Cause:** The drain was a flag in the coordinator's record of one connection.

**Fix:** The worker's process keeps the flag, and sends it on each new link. A sibling's reconnection no longer gives it buckets either. `selex remove-worker` refuses
a worker whose drain has ended. `selex drain` no longer repeats its query, which undid a concurrent `--cancel`. The timer of a coordinator's drain after
its restart ended an operator's drain too, so each cause now has its own flag. See [the decision](../safe-to-stop.md).

**Test:** `drain_of_a_worker_outlasts_its_link_and_ends_with_its_process` in margin/cli/tests/cluster/drains.rs, and `drained_worker_gets_buckets_only_once_its_successor_stays_away` in the simulator.

**Cost:** A replica whose only connected workers are draining is without workers for 5 s.
