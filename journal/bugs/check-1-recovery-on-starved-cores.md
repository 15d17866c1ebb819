# check-1: ten replicas with separate workers did not become healthy on starved cores

**Found by** two runs of the full check on 637cff95: `recovery.py --replicas 10 --workers 2` with `rollback wipe`, and with `wipe_in_outage`.

**Symptom.** After a wipe, status did not tolerate f faults within the scenario's 40 s. Neither record had another violation. Each passed with more cores.

**Reproduction.** On 55f55bd2, three such runs that shared one scheduling group at a load average of 250 all failed in that way, again without another violation.
Their coordinators dropped a worker 59, 93 and 369 times. In the last, calls waited up to 140 s.

## First cause: a fixed timeout for workers

A coordinator dropped a worker that had sent nothing for 300 ms. A worker's protocol thread can wait that long for a core: on four cores with 70 busy loops, 15 of its 27 sampled gaps of over 300 ms
were spent runnable, and none in a lock or on the disk. The others were in `epoll_wait`, and were not examined.

Each drop restarts the replica's recovery, which needs two stable checkpoints. With 20 workers, one drop per few seconds thus keeps the cluster from ever being healthy.
A drop also discards the worker's cache, persist jobs and connections, and moves its buckets twice. So it adds to the load that caused it.

| Option | Verdict |
|---|---|
| A longer default | A run with 3 s had no drop, and passed beside 30 busy loops. But every frozen worker would keep its buckets for 3 s |
| No new recovery if the same process returns | It may have resumed from a snapshot, and its state is discarded anyway |
| Doubling after each drop, with a reset | Every reset costs further drops |
| **Three times the longest recent silence** | Chosen. A silence below the timeout counts too, so the timeout can rise before a drop |

**Fix.** `worker_timeout_ms` is now the minimum, and the transport's 3 s the maximum. The remembered silence halves per minute. A killed worker still leaves at once, since its connection closes.
The cost is that a worker that freezes soon after a stall keeps its buckets for up to 3 s. Its siblings run backups of its tasks meanwhile.

**Test.** `replica_recovers_while_its_worker_keeps_stalling_beyond_the_configured_timeout` pauses a worker for 600 of every 900 ms. Before the fix, the replica was not healthy within 60 s.

Both builds also ran side by side on the same four cores, once per row:

| Busy loops | Drops before | Drops after | Result |
|---|---|---|---|
| 20 | 4 | 3 | Both passed |
| 70 | 37 | 14 | A recovery took 21 s or more with either build, and neither run ended within 200 s |

So the fix removes the feedback, but recovery is still as slow as the CPU time that it gets.

## Second cause: the backoff of demotions

A replica that restarts within 2 s is not demoted. On starved cores a restart takes longer, so each fault of the scenario demotes its targets. Each demotion within a minute of the last restoration
doubles the least duration, up to 64 s, and status counts a demoted replica as faulty. In the second run above, replicas stayed demoted for 16 s at their second fault of about six.
A series of network partitions reached the 64 s after two minutes.

That is by design, and is now among the known limits. The scenario's 40 s therefore presuppose cores on which a replica restarts within 2 s.
