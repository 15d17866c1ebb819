# Admission with two controllers

## Problem

Admission had five control loops: cost factors, the window, a scale for the shorter windows, a correction of estimated waits,
and the block interval. It had no tests of its own, and three faults, each of which now has a scenario that failed first:

- A client that overloaded one object got none of its other requests accepted.
- A stall of 0.4 s at a third of the capacity made calls fail. A request could wait only an eighth of its time.
- One unsigned request made the status report overload.

Finding expired requests scanned the pool, and each proposal visited the requests of all unapplied blocks again.

## Choice

| Part | Now |
|---|---|
| Correction of waits | Deleted. The window already measures the throughput, and the estimate is divided by that of a saturated pool |
| Scale of the shorter windows | Deleted |
| Block interval | Fixed on a dedicated coordinator. An embedded one keeps its rule: coordinator and log took 0.29 core with 11 ms blocks at 1,500/s, and 0.14 with 40 ms blocks at saturation |
| Hot objects | A second flow per client, with its own tags and estimate. A blocked request moves to a lane of its object |
| Later arrivals that pass a request | Bounded by the busy period: the backlog divided by the spare capacity |
| The cost per byte | Only a weight, since the window grows when the cluster is faster than its costs |

## What failed on the way

The figures are from the simulator's overload scenarios.

| Version | Result |
|---|---|
| Offered load averaged over 200 ms | 52 to 81 refusals after the stall, since a resumed replica reads 0.4 s of requests at once |
| Averaged over 500 ms | At most 4, but the onset of an overload was noticed late, and pooled requests expired in 8 of 8 seeds |
| 200 ms plus the replica's own pauses | Up to 7 refusals, since the stall had halved the measured throughput. Stalls no longer count as saturation |
| Waits of up to half of the time | One expiry in 16 seeds. A request in its last third now moves to the front, and none expires in 16 seeds |
| No scale for the shorter windows | A client with costs 200 times too low raised the others' p99 from 13 ms to 20-30 ms. With its cost divided among one replica's threads: 13-19 ms |

## Real processes

One quiet machine of 32 cores, three runs, with every reply checked. `abandoned`, shortened, accepted 1,537 to 1,540/s at three
times the roofline, and 1,494 to 1,536/s at ten times. But the median wait was 1.4 to 1.6 s, at the deadline. That version admitted
each client's first pooled request, and 3,000 firms with one request each are 2 s of work. The simulator's 80 clients had hidden it.
The first request now counts in its own estimate, which a component test checks.
