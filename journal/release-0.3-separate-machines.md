# Release 0.3 on separate machines

The final figures at the full size and on the rig were worse than earlier ones. To tell the code from the machines, I ran earlier code on the same machines.
Pairs are p50/p99 in ms, of single runs unless stated.

## The full size, 40,000 requests/s

| Machines | Code | Wait | Floor | Steady p99 with three faulty | Saturated |
|---|---|---|---|---|---|
| Earlier set | `8a312d3` | 50/131 | 51/100 | 131 | 71,463 |
| Final set | `dd64523` | 68/174; 69/156 during a refill | 43/95 | 196 | 66,796 |
| Final set | The behavior of `86f7516` | 70/155 for 8 s, then 65/144 for 20 s | | | |

So most of the difference is the machines. A loss of a few ms of p50 and up to 30 ms of p99 is not excluded: the runs did not alternate, and the last one shared a
generator's machine with the checker. Five coordinators lost 10 to 16% of their CPU time to other guests. The ordering thread took 9 to 14 µs per request,
against 8 on a quiet rig, with the same flat profile. Agreement took 27 ms of the median, and the slowest of four replies came 22 ms after the first.

The check of 1/256 of the replies had not finished after three minutes, when the machines were released. The earlier set's check of 1/128 found no violation.

## The rig

| Machines | Code | 40,000/s | 80,000/s | Accepted of 120,000/s with 2 s timeouts |
|---|---|---|---|---|
| An earlier set | `33a5931`, median of three | 33/57 | p99 653 and 2,454 | 53,576; 48,495 |
| | Release 0.2, median of three | 138/277 | | |
| [Set 4](coordinator-overload.md) | `874d1f8` | 34/61 | 68/157 | 97,409 |
| Final set | Release 0.2, median of three | 270/698 | | |
| | `dd64523`, median of three | 62/132 | overloaded at 62,800/s (one run) | 67,973 (one run) |
| | `874d1f8`, alternating with the next row | 45/176; 51/92 | | 80,986; 85,303 |
| | `dd64523`, newly loaded | 49/104; 56/177 | | 81,224; 75,473 |

Release 0.2 was twice as slow on the final set too. Between the last two rows lie growing tables, the new change feeds and the status changes. They
cost 4 to 5 ms of p50 in both pairs, and I did not find out which of them does.

## The slice

`54bea19` saturated at 8,815/s and 5,987/s with executions of 3.87 ms. `dd64523` reached 8,275 and 5,787 with 4.02 ms, which is 2% less and as much execution time per second.
