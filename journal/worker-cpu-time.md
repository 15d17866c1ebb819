# A worker's time outside the service

## Problem

At the full size, workers executed for 56% of their cores' time. A separate worker was woken 7 times per execution, and a fetch
cost about 2 ns per byte at each end on one machine.

Unless a table says otherwise, figures are single runs on a 32-core virtual machine (AMD EPYC with AVX-512) that other jobs used too.
CPU times are in µs per execution of about 4 ms, and are good to perhaps 15%.

## Roofline

| Pass over one byte, in a loop of its own | ns |
|---|---|
| Copy from memory; read from the page cache | 0.07; 0.09 |
| BLAKE3 of a long input; of one 8 KiB page at a time | 0.14; 0.37 |
| Read from the device: CPU time; elapsed | 0.75; 1.35 |
| First touch of memory that the host has not backed | 3.5 |

In a profile of `wide_reads`, AES-GCM took 0.09 ns at each end, and loopback TCP 0.4 ns to send and 0.14 to receive.

| Work | Least | Release 0.2, from profiles | Now |
|---|---|---|---|
| Load: one read and one hash | 0.23 ns per byte | 0.56 | about 0.4 |
| Fetch from memory, both ends: TCP, AES-GCM and one hash | 0.9 ns per byte | 1.8 | about 1.6 |
| Context switches of a separate worker outside its execution threads, per execution | 1, and 1 per message | 8.6 | 1.8 |

The cost of 9 to 14 ns per fetched byte that was fitted to the runs on many machines is far above that. Their network runs through
tunnels in user space. Also, the start prefaulted for only 2 s, so most of an 8 GB cache was probably first touched by fetches and loads.
The two causes were not measured apart.

## Changes

| Change | Its own gain |
|---|---|
| Hash 16 pages at once, one per SIMD lane. The digests stay the same | 0.37 to 0.15 ns per byte. Hashing in `wide_reads` fell from 400 to 275 µs |
| One thread for a separate worker's state machine and connections, not three | 433 to 294 µs, and 6.8 to 1.8 switches |
| That thread loads what the page cache has (`RWF_NOWAIT`), up to 1 MiB per step, and learns of absent objects from the index | With the disk threads: 343 to 306 µs, and 3.3 to 1.8 switches |
| Prefault for 2 s per GiB, not 2 s in all | Not measured alone; see the first touch above |
| Queue one execution per thread ahead, not one per three. The queue is ordered by rank, or each write of a chain would wait 4 ms longer | Not resolved with 3 threads. With 8, it covers 4 ms of a busy protocol thread, not 1.5 |
| Report a block's speculative results together | With agreement of 16 to 19 ms, 500 to 375 data packets/s from a worker, and 9% fewer packets in both directions. None with agreement of 3 ms, at the same p50 |
| Dial each worker when it is first announced | Not measured: it needs a real network. It saves each link's first fetch three round trips |
| The coordinator encodes commands itself, and neither end has a forwarding task | Not measured alone; it is less code |
| Ask the disk for the exact version even if memory has an older one | Not resolved; it removes a special case |
| Delete the thread that warmed the page cache | No cost in any benchmark, since loading and restarting leave that cache warm. After a reboot, an object's first load takes 0.3 ms |

The hashing calls a SIMD kernel of the `blake3` crate that has no stable interface. The alternative was to write our own kernel. The version is
therefore pinned, and a property test compares the digests with `blake3::hash`.

## Not built

| Idea | Why not |
|---|---|
| Decode and hash responses on another thread | A hand-off costs more than the 30 µs that 200 KB now take |
| Pages that are slices of the response's frame | It saves one of six copies, 3% of a fetch. One surviving page would keep the whole frame in memory, which the cache does not count |
| Fewer announcements of results while tasks are queued | At most 0.5% of the cores, for 1.3 ms on each request and on each write of a chain |
| A larger default cache | All loads of `peak` take about 1% of the cores, and a first touch costs ten loads |

## One machine

`peak` ran with its whole state on a 32-core machine that did nothing else, for 7 s at 1,500/s and then 9 s of overload, before there were standbys.
Other guests of its host took 0 to 5% of the CPU time, and that decided the order of the results more than any variant did.

| Variant | Stolen | p50/p99 at 1,500/s, ms | Saturated |
|---|---|---|---|
| With the first five changes | 5%; 1%; 0 | 96/142; 48/102; 44/117 | 1,515; 1,567; 1,658 |
| Without the new hashing and loading | 0 | 37/69 | 1,628 |
| One execution queued ahead | 2.5%, with the next row | 129/246 | 1,481 |
| Pinned execution threads | | 52/97 | 1,622 |
| Execution at nice 14, with slices of 20 ms | 0.5% | 77/132 | 1,607 |
| Blocks every 17 ms, not 11 | 0.5% | 45/90 | 1,647 |
| Blocks every 14 ms, and no `SCHED_BATCH` | 0 | 36/66 | 1,627 |

| Cores of a replica's 3, in the run without stolen time | Execution | Coordinator | Its log, signatures and jobs | Worker and disk |
|---|---|---|---|---|
| 1,500/s | 2.45 | 0.25 | 0.06 | 0.12 |
| Saturated, 40 ms blocks | 2.69 | 0.13 | 0.06 | 0.11 |

The guess that the worker stood between `peak` and its targets was wrong. A rate of 1,550/s needs 2.51 cores for execution, so the replica is 98% busy,
and no schedule holds a p99 of 50 ms. The largest item is agreement: a block costs each replica about 2.2 ms.

With standbys, `wide_reads` fetches 400 KB per request in place of 1.9 MB. It saturated at 1,227 and 1,204/s, and had a p99 of 111 and 76 ms at 1,100/s.
Its ten loads per request are now the largest overhead.
