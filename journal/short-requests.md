# Short requests on one machine

## The roofline

At 20,000 requests/s, a replica's 3 cores allow 150 µs per request. Its share of the executions takes 45 µs, so the roofline is about 66,000/s.
A profile of `many_objects` on a quiet host (2 million portfolios, p50/p99 of 27/59 ms) had 101 µs:

| Work | µs per request |
|---|---|
| Executions | 45 |
| The coordinator's thread, without signatures | 23 |
| Signatures, a quarter of them on that thread | 16 |
| The worker's thread | 10 |
| Checkpoints, disk writes and the agreement log | 8 |

Beyond executions and signatures, no function has more than 2 µs. So the cores are 67% busy, and a host that steals 20% overloads them.
One benchmark machine lacked AVX-512 and lost 44% of its time, and accepted under 10,000/s. [Redundant work](redundant-work-under-overload.md) made such overloads worse.

## Experiments

Variants were switched within runs with 200,000 portfolios, for 2 s each. The host stole 0 to 28% of the CPU time, and the latency followed that more
than any variant. Threads' CPU time and their time in the run queue were steadier, so they decided. Both are in seconds per second.

| Variant | Result | Kept |
|---|---|---|
| A verifier pool that sleeps without yielding first, unlike `rayon` | Its run queue time from 0.48 to 0.17 | yes |
| A block's check skips requests that a queued batch has verified | Verifier's CPU time from 0.29 to 0.27 in one period, which is within the noise. It bounds the work of a lagging verifier | yes |
| A time slice of 0.3 ms for all but the execution threads | Run queue time of the worker from 0.19 to 0.11, and of the agreement log from 0.16 to 0.08. p50 from 104, 93 and 51 ms to 94, 73 and 38, each time with slightly less stolen | yes |
| Own curve arithmetic, with one point per AVX-512 lane | Verifier's CPU time from 0.28 to 0.17 | no: 350 lines of cryptography to maintain |
| `commonware-cryptography-curve25519`, which has AVX-512 code | Not run. It prefixes each message with a namespace, so it cannot check existing signatures | no |
| Batches leave the coordinator's thread from 128 requests, not 64 | 0.07 less for the verifier, and 0.03 to 0.09 more for the coordinator | no |
| Speculation for short requests | p50 lower in four of four pairs: 94 to 70, 73 to 60, 60 to 49 and 38 to 36 ms. p99 lower in three. Up to 0.03 more for the coordinator | no: small on the quietest pair, and unmeasured on a saturated coordinator |
| The coordinator's thread alone with executions on one core | Its run queue time from 0.22 to 0.14; no clear change of the latency | no |
| Checkpoint and disk threads at nice 10 | No clear gain, and they waited two to three times as long | no |
| A wake interval of 0.3 ms; blocks every 8 ms; a least hedge delay of 15 ms; 4 ms of queued work per thread | No clear gain from any | no |

## Result

`5265a9a` also includes pinned execution threads and a new rule for the block interval. The runs alternated and had no fault, and 1/16 of their replies were
checked, without a violation. Pairs are p50/p99 in ms.

| Host and state | Commit | Run 1 | Run 2 | Run 3 | Executions, whole run |
|---|---|---|---|---|---|
| Quiet, without AVX-512; 200,000 portfolios; 4 to 12 s | Release 0.2 | 41/82 | 35/70 | 34/68 | 4.01 to 4.06 |
| | `5265a9a` | 31/57 | 29/51 | 28/56 | 4.20 to 4.21 |
| Shared, with AVX-512; 100,000 portfolios; 3 to 8 s | Release 0.2 | 44/91 | 35/84 | 155/1,325 (9.2% stolen) | 4.04 to 4.14 |
| | `5265a9a` | 31/62 | 24/70 | 35/78 (1.7% stolen) | 4.24 to 4.26 |

One run with all 2 million portfolios, on a quiet host and seed 81302, had 38/119 in the first 4 s, 31/59 in the next 8 s, a steady p99 of 61 ms during
a pause of 6 s, and 4.17 executions. `7c1fb0e` had 183/673 on that seed and another host. That regression never recurred on a quiet host, so its cause is inferred from the runs with contention.

The target of 25/50 is missed. On the quiet host, agreement is the largest stage (12/30), the verifier takes 0.37 core, and the run takes 7% more CPU time than with
release 0.2. Hedges use their whole budget, and their gain here is not measured.
