# What the fixes after release 0.3 cost

**Method.** `selex bench` with ten replicas on one 32-core virtual machine, alternately with e8ea8d9, three times each. Every request was accepted, and every reply was
checked without a violation. Each cell lists the runs in order.

| Workload | Figure | e8ea8d9 | With the fixes |
|---|---|---|---|
| **Release 0.4** (637cff95), seed 9501, with 1/16 of the replies checked: `trading_day`, 30 s | p50 / p99 in ms | 34/65, 44/82, 34/66 | 56/160, 34/82, 33/168 |
| | Network bytes per request | 9,329, 9,238, 9,343 | 9,839, 9,960, 9,962 |
| | Disk bytes per request | 14,682, 14,560, 14,672 | 15,572, 15,753, 15,764 |
| | Fetched bytes per request | 2,318, 2,372, 2,341 | 2,753, 2,687, 2,669 |
| The same: `peak` | p50 / p99 in ms | 28/55, 33/111, 34/122 | 31/59, 30/80, 29/53 |
| The same: `three_liars` | p50 / p99 in ms | 22/38, 22/35, 27/122 | 23/40, 22/38, 22/37 |
| | Executions per request | 4.11, 4.09, 4.08 | 4.15, 4.17, 4.13 |
| `trading_day`, 30 s, seed 9101; 7fd778b | Cores per replica | 1.86, 1.90, 1.89 | 1.99, 2.05, 2.03 |
| | Network bytes per request | 9,205, 9,254, 9,294 | 9,886, 9,867, 9,943 |
| | Disk bytes per request | 14,463, 14,459, 14,579 | 15,715, 15,573, 15,737 |
| | p50 / p99 in ms | 49/266, 49/303, 33/311 | 29/286, 49/276, 26/52 |
| `trading_day`, 30 s, seed 9301, with 1/16 of the replies checked; b00ea3a7 | Network bytes per request | 9,115, 9,217, 9,445 | 9,711, 9,650, 9,873 |
| | Disk bytes per request | 14,241, 14,542, 14,797 | 15,378, 15,391, 15,370 |
| | Fetched bytes per request | 2,557, 2,351, 2,288 | 2,817, 2,757, 2,839 |
| `trading_day`, 30 s, seed 9401, with 1/16 of the replies checked; 618bf4b4 | Network bytes per request | 9,317, 9,154, 9,371 | 9,734, 9,817, 9,759 |
| | Disk bytes per request | 14,673, 14,476, 14,712 | 15,588, 15,604, 15,463 |
| | Fetched bytes per request | 2,269, 2,336, 2,280 | 2,667, 2,652, 2,729 |
| | p50 / p99 in ms | 31/56, 39/237, 28/51 | 48/312, 38/285, 64/294 |
| `peak`, seed 9401, with 1/16 of the replies checked; 618bf4b4 | p50 / p99 in ms | 34/96, 33/87, 27/44 | 32/57, 35/118, 33/85 |
| `three_liars`, seed 9301, with 1/16 of the replies checked; b00ea3a7 | Executions per request | 4.09, 4.11, 4.11 | 4.14, 4.14, 4.15 |
| | Network bytes per request | 58,942, 59,638, 59,177 | 60,011, 59,256, 59,884 |
| `peak`, seed 9102; 500ee50 | p50 / p99 in ms | 28/91, 29/72, 89/3,224 | 31/92, 111/316, 1,263/19,308 |
| `peak`, seed 9202; 152c2e4 | p50 / p99 in ms | 29/50, 30/50, 27/48 | 29/49, 31/87, 31/58 |
| `peak` at a load of 0.95, 15 s, seed 9103; b8af123 | Accepted per second | 1,553, 831, 1,549 | 1,525, 1,607, 1,648 |
| `many_objects`, seed 9201, with 1/16 of the replies checked; ae77b5c | p50 / p99 in ms | 62/118, 39/161, 47/272 | 56/126, 52/249, 41/78 |
| `three_liars`, seed 9102; 500ee50 | p50 / p99 in ms | 22/45, 22/54, 22/53 | 22/57, 22/38, 22/47 |

With a key on every write, CPU time, network and disk bytes rise by 7 to 9%, probably for the [key index](bugs/K1-key-reused-for-another-object.md). After 30 s its nodes
are nearly empty. A day's nodes have up to 64 KiB, so fetching them will cost more; that is not measured.

The p99 of `trading_day` was higher with the fixes in all three pairs of seed 9401, and in two of seed 9501. Both builds have runs near 50 ms and near 300 ms; the cause was not profiled.

With seed 9202 the host was quiet, and `peak` had a higher p99 with the fixes in two of three pairs. Its waits with seed 9102 are inconclusive. Only its first pair ran on a quiet host. In the others, the virtual cores waited 85 to 126 s for the host, against 5 and 9 s, and the workload runs near capacity.
The fixes were slower in both of those pairs, so a regression under scarce CPU time is not excluded. The runs at saturation show no loss of capacity.
