# Streaming CSV import and export

Positions are 125 million rows at 4 GB, in any order. Requiring sorted rows would push the sort onto the user. Hash
partitions need one buffer each and are unbounded under skew. An external merge sort has one path for every order, and
holds one portfolio at a time per thread, so I built that. Parsing costs about 0.3 µs of CPU per row, with a flat profile,
so chunks are parsed in parallel. A chunk with quotes is cut by the CSV parser itself, since counting quotes fails on a
stray one.

All runs shared the machine and disk with other work (load average in brackets), and versions were not alternated, so the
differences in wall time are not attributable to the changes alone. Four replicas unless stated.

| Version | 400 MB | 4 GB | Peak memory |
|---|---|---|---|
| Export, formatting on one thread (ten replicas) | 2.4 to 3.1 s (11 to 84) | | 188 MiB |
| Export, formatting on all 32 threads | 1.8 to 3.2 s (80) | | 920 MiB |
| **Export, on four threads** | 1.6 to 2.2 s (56); 0.9 to 1.0 s (22) | 8.8 s (53); 5.1 to 6.0 s (30) | 326 MiB |
| Import, reading and parsing in turn (ten replicas) | 4.5 to 6.9 s (11 to 84) | | 705 MiB |
| Import, reading and parsing in turn | 2.1 to 3.6 s (56) | 25.4 s (53) | 828 MiB |
| **Import, reading the next chunks while parsing** | 1.3 to 3.1 s (22) | 15.1 to 17.3 s (30) | 910 MiB |

Shuffled rows cost 6.3 to 7.2 s of user CPU time at 400 MB, against 4.2 to 5.0 s for sorted ones.

Of 132 rewritten forms of the three sample files, 82 gave the same genesis root, 3 lacked data on purpose, and 47 were
rejected with the cause. None was misread. `1,200`, `1.200` and exponents stay errors: the first two are ambiguous, and
the last is how a spreadsheet shows an integer that it has rounded.

## Ten replicas on a quiet machine

The import of 400 MB ran at 102 MB/s. A trace of one run of 3.5 s showed 0.9 s of sorting, 1.1 s of writing objects, and
then 1.1 s of creating 3,017 key files on one thread. In a profile, 37% of the CPU time was the kernel initializing new
pages. That is slow on this virtual machine: `dd` with a sync wrote 219 MB/s through the page cache and 1.2 GB/s with
`O_DIRECT`. Four copies on one disk therefore limit an import to 300 MB/s.

| Version | 400 MB | 4 GB | System CPU at 4 GB |
|---|---|---|---|
| Before | 3.91, 3.99, 1.93 s | not run | |
| Keys written during the import; reading, sorting and writing runs as a pipeline | 1.52, 1.92, 1.32 s | 24.1 s | 86 s |
| **The same, and each full segment is synced and evicted from the page cache** | 1.46, 1.45, 1.49 s | 15.7 s | 23 s |

The two changes of the second row were not measured apart. Only the first two rows alternated, and 4 GB ran once each.
Eviction applies only to imports. A generated state stays cached, as a benchmark's first reads would otherwise go to the
disk. `O_DIRECT` was not tried: it needs aligned buffers, and a second write path in the store.

| State, and how it was imported | Export | Backup |
|---|---|---|
| 400 MB, first row | 1.80 s | 1.87 s |
| 400 MB, second row | 1.34, 1.17, 1.11 s | 1.33, 1.47, 1.29 s |
| 4 GB, second row | 13.8 s | 16.9 s |
| 4 GB, third row, so read from the disk | 17.8 s | 17.2 s |

Export and backup did not change. At 4 GB both are near the rate of `dd` through the page cache, and slower than the
earlier runs above, which had four replicas or kept the replicas' data in memory. Evicting their output might help too.

## Peak memory

The peak grew from 753 MiB at 400 MB to 1,027 MiB at 4 GB. Samples of the resident size showed three steps at 4 GB: 575 MiB
at once for the sort, a climb to 869 MiB while objects were written, and 1,049 MiB in the last second. Most of it was
freed memory that the allocator kept, and the climb depended on the number of threads:

| Change, by itself; one run each on a busy machine | 400 MB | 1.2 GB |
|---|---|---|
| None | 661 MiB | 743 MiB |
| `MIMALLOC_PURGE_DELAY=0`; rejected, as system time doubled at 1.2 GB | 386 MiB | 415 MiB |
| No huge pages | 549 MiB | 684 MiB |
| Objects written by 8 threads instead of 32 | 546 MiB | 588 MiB |

The import now uses 8 threads for objects, and chunks of 4 MiB instead of 8, which saves about 140 MiB more. Each run's
buffer is halved too, so the merge still takes 0.2% of the file's size. The versions alternated on a quiet machine, with
newly generated files:

| Version | 400 MB, three runs | 4 GB, one run |
|---|---|---|
| Before | 1.44, 1.54, 1.50 s; 721, 763, 681 MiB | 17.2 s; 1,049 MiB |
| **After** | 1.73, 1.66, 1.52 s; 444, 404, 430 MiB | 19.4 s; 558 MiB |

So it is about 10% slower, which a one-time command can afford. On a busy machine the difference was below the noise. At
4 GB the size now stays between 442 and 460 MiB until the last second. That last step is probably the ten stores encoding
their journal frames at once; I did not confirm it.
