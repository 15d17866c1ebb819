# The full size with faults

[performance.md](../docs/performance.md#the-full-size) has the figures of `8a312d3`. Pairs are p50/p99 in ms.

## A state sync that repeated

A wiped replica did not finish its refill in 180 s at 40,000/s, although it fetched 156 GB. It had done 121 state syncs, and nearly all its buckets were incomplete throughout.

A sync of 2 million objects' tables outlasts a checkpoint interval. Installing it dropped the tracker's log, with the outcomes that the replica had certified
meanwhile. It had to query all of them again, which probably took longer than the next sync. The simulator had not shown this, because its queries are fast at its rates.

The tracker now retains certified outcomes across the installation. The test drops the replica's receipt queries, and fails without that. On the rig a wiped
replica then synced twice, and at the full size once. That refill took 177 s, of which the last quarter of the buckets took over a minute. Workers of the refilling replica left
five times in its first 16 s, after 300 ms of silence. The run was stopped before its report, so only one generator's progress lines exist.

## What limits the latency

| Stage at 40,000/s | pool | agreement | dispatch | execution | reply |
|---|---|---|---|---|---|
| p50 | 5.6 | 19.6 | 7.0 | 4.0 | 12.3 |
| p50 at 2,500/s | 2.9 | 9.2 | 3.3 | 4.0 | 6.4 |

Every stage that crosses the network doubles, while the ordering and tracking threads are under half busy and a sync takes 0.6 ms. The floor program has the same p50
at this rate. The tunnels of these machines are thus most of the wait. The p99 is 25 to 35 ms above the floor's. The first reply has a p99 of about 90, and the
fourth 130. [Backup tasks and earlier hedges](slowest-executor.md) were built for that, and gained 10 ms in the simulator. On the slice they gained nothing measurable:
the p99 at 5,000/s was 51 to 67 before them, and 55 to 60 after them, on other machines.

## The workers' time

With three faulty replicas, one sampled worker used 5.3 of its 8 cores, of which 4.9 were execution threads. On the saturated slice, execution threads used 6.75 of 8 cores, and
88% of the process's time was in the service. Pinning those threads gained nothing: 7,888 against 7,936 requests/s.

## Short requests on one machine

[`many_objects` was much slower than with release 0.2](one-machine-figures.md) at `7c1fb0e`, and a paused replica once exited with status 1. Its error message was not kept.
The exit did not recur in five runs of that seed and pause on another machine, four of them with the fix above. [Its cause](exit-after-a-pause.md) was found later.

While that machine was otherwise idle, three runs of `54bea19` had 31/55 to 42/81 before the pause, and release 0.2 had 35/69 to 51/88. While it was busy, the load was not carried, and
substitutes raised the executions per request to 4.8. Such a feedback may be the regression. It was not profiled.
