# Release 0.5 at the full size

## The question

No run of the rebuilt request path has had 200 workers, 400 GB or requests of 2 to 6 ms at 40,000/s, and one machine cannot give it any of them.
Does it carry the brief's load from 3,000 separately connected firms, without faults and with three faulty replicas, and how far is its p99 from the floor on the same machines?
The first run is early enough that its findings can be fixed. It has 10 coordinators and 200 workers of eight cores, and 16 generators of four.

## The run

These are single runs of 55f55bd2 without AVX-512, with executions of 4.45 ms. Seven machines failed before the load, so each replica had 19 workers. Pairs are p50/p99 in ms. **The floor was 46/163**, at one generator; the hosts stole a fifth of two coordinators' busy time.

| Connections | 40,000/s without faults | With one replica killed and two lying | Longest wait | Polled | Agreement's p50 |
|---|---|---|---|---|---|
| Separate, caches still empty; 14 and 16 s | 215/596 | 30,492/s accepted, at 3,084/8,370 | 14.2 s | 51% | 67, then 271 |
| Shared; 10 and 10 s | 102/425 | 37,672/s accepted, at 402/1,321 | 3.9 s | 23% | 28, then 39 |

No request was unanswered. The check of a 64th of the portfolios executed both runs, and compared 36,004 replies and 31,251 final objects without a violation.

No thread of a coordinator used more than 0.52 cores. With faults, the workers were the limit: 133 of them had to give 737 cores to executions, and each spent 1.2 more on reads, transfers and new memory. Release 0.3 had 140 workers and executions of 4.1 ms, so 12% less load on each.
Their queue (106 ms) made admission hold requests back. With separate connections, the clients then polled half of their requests, and the added packets slowed agreement on the tunnelled network.

**What went wrong in the measurement.** The run waited for the failed machines until its timeout. I then loaded a second cluster without stopping the first, whose open files filled the disks. That cost about 390 of the run's 640 core-hours, and with them the second run on the final code.

## The workers' cores

With three faulty replicas, a worker's execution threads ran for 3.9 s and waited for a core for 2.5 s per second, while 2.6 of its 8 cores were idle. They are pinned only if the process has some of a machine's cores, not all.
Does pinning shorten the waits below saturation? That needs whole machines, and the slice with 20 workers is the smallest setup.

The affinities were changed in the running workers, alternately. Pairs are p50/p99 in ms, of phases of 8 s with shared connections. The roofline is 9,400/s. A 256th of the last run's portfolios was checked, without a violation.

| Offered | Not pinned | Pinned |
|---|---|---|
| 4,200/s | 83/213, 79/281, 82/234 | 51/188, 83/250, 42/166 |
| 6,000/s | 99/219, 93/473, 115/366 | 134/353, 77/213, 53/172 |
| 6,800/s | 173/409, 203/433, 174/395 | 167/391, 155/432, 174/386 |
| The p50 of the workers' queue then | 48, 57, 51 | 21, 25, 36 |
| 4,400/s with three faulty | 164/421 | 168/427 |

Pinning shortens the queue, but the whole wait stays within the noise of these machines, whose agreement stage alone varied from 11 to 34 ms. A pinned thread also cannot avoid another program. So nothing was changed.
