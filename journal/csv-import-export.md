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
