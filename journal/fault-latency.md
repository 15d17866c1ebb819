# Latency under faults

All runs used ten replicas on 32 otherwise idle cores with one shared disk. The diagnostic runs were shortened to 12 to 33 s.
Each figure is one run. [release-0.1-one-machine.md](release-0.1-one-machine.md) has the final figures.

## The problem

Lying, slow and equivocating replicas were already within the targets (10,000 portfolios: `max_ms` 57 to 117,
`steady_p99_ms` 40 to 48). Paused replicas were not. With 20,000 portfolios, three paused gave a `max_ms` of 2,307 and a
`steady_p99_ms` of 784, and one paused gave 209 and 135.

Wrong guesses: the choice of fetch sources, and load imbalance after a demotion. Temporary logging showed few fetch timeouts
and even queues. It also showed writes of the agreement log that took 100 to 150 ms about once a second, often with a view
timeout. Substitute maintainers lack the older version of an object, so they store whole objects, and all replicas wrote a
checkpoint's changes at the same moment.

## Write pacing

| Variant | Three paused: `max_ms` | `steady_p99_ms` | Disk bytes per request |
|---|---|---|---|
| No pacing (2 runs) | 316, 228 | 250, 202 | 96 KB, 95 KB |
| Rate limit, writeback started for each 256 KiB (2 runs) | 4,032, 2,234 | 3,118, 1,661 | 197 KB, 174 KB |
| Rate limit, each 256 KiB synced | 309 | 113 | 246 KB |
| Rate limit, each chunk synced, substitution postponed (chosen; the full workload) | 186 | 46 | 90 KB |

Pacing alone failed. The likely cause is that late checkpoint votes triggered substitution of holders, which doubled the
bytes and made the votes later still. Substitution now waits while the replica's own writes are running, for at most 4 s. A
fixed extra delay of 400 or 600 ms was tried first, and failed the simulation's test of a maintainer that withholds its
votes. The last row also raised the least rate from 16 to 20 MB/s and sized chunks by the rate; these were not measured apart.

With one paused replica, `steady_p99_ms` went from 135, 136 and 202 to 44 with the second variant, and to 40 with the chosen
one. The cost: repair of a wiped replica takes 10.7 s instead of 7.0 s, and the stored requests peak at about 2,700 instead
of 1,400 when three replicas pause. The effect on fault-free throughput was not measured.

## Arrival order for a short backlog

Under strict fair order, a stall of about 0.4 s made some requests wait 2.3 s while the median was under 0.3 s. The pool
now serves a short backlog in arrival order. Without pacing, `max_ms` with three paused was then 130, 284, 316 and 228.
The stalls differed between runs, so this does not isolate the gain.

## Left open at that time

suspicion.md resolves the first item.

- In `overload`, four correct replicas were demoted as the backlog ended. A shortened run had 2,400 escalations a second at
  that point. Probably the remaining requests are those of the busiest portfolios, whose maintainers then look late.
- At twice the roofline, goodput was 1,432 to 1,450/s with up to 3,000 fetches/s. The backlog drained at 1,600 to 1,680/s.
- Clients poll for 35% to 55% of requests in runs with three suspected replicas, because a suspect shortens the delay to 4 ms
  even after its demotion.
- `--execution replay` ran once (8,000 portfolios, load 0.25, 6 s of silence): no violation, `max_ms` 122, `steady_p99_ms` 23.

## A smaller window for substitutes' fetches

I suspected that 32 MB of concurrent checkpoint fetches delay the worker's tasks in the first seconds of a fault. With a window of 3 MB, two
alternating pairs of 14 s runs with three replicas paused gave a `steady_p99_ms` of 46 and 36, against 43 and 44. That is no clear gain, and a
small window would limit distant sites, so it was not kept.

## With standbys, probes and earlier hedges

Commit 92b726c, three faulty replicas at load 0.45. Pauses lasted 16 s, and the other faults 8 s, three to a run. Each figure is one fault.
Every reply was checked. The runs had 4.05 to 4.19 executions per request.

| Fault | `pause` | `kill` | `partition` | `slow` | `wrong_result` | `wrong_object` | `withhold` | `equivocate` |
|---|---|---|---|---|---|---|---|---|
| Steady p99, ms | 41, 36 | 42 | 41 | 40* | 50.5 | 48, 44 | 49, 79* | 65* |
| Longest wait, ms | 83, 51 | 55 | 83 | 55* | 68 | 63, 61 | 63, 103* | 86* |

In the run marked *, the virtual CPUs waited 32 s for the host, against 1 to 14 s in the others. It was not repeated, so that may not be the
whole cause. The `queue` stage's p99 was 18 to 35 ms. In the simulator, `slow` takes about 4.27 executions per request, and `withhold` 4.3 to 4.5.
