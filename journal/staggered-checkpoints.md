# Staggering checkpoints between replicas

## Problem

`trading_day` at 15,000/s had a p99 of 243 ms in one run and 44 in another, and wrote 8.3 KB per request, against a target of 7.8. The guess was that log syncs wait behind
the checkpoint work that all replicas do at the same moment. **Staggering that work gave no clear gain, so it is not built, and both targets are still missed.**

## Runs

An instrumented build delayed replica i's work by i times 45 ms, and switched the variants between phases of 6 or 8 s. There were four runs on two machines of 32 cores, with seeds 7103, 7107, 8203 and 8207.
Of the replies, 67,834 were checked, without a violation.

| p99 of each phase, ms | Run 1 | Run 2 | Run 3, with a slow disk | Run 4 |
|---|---|---|---|---|
| As built | 268, 209 | 193 | 226, 166 | 90, 90 |
| Saves staggered | 261 | 171 | | |
| Saves and persist jobs | | 246 | | |
| Only the snapshot's build, and so the votes and the jobs | | | 169, 80 | |
| All three | 195 | 95 | 125, 219 | 123, 73 |

The last row is lower in four of six phases, and the spread within one variant is as large. It would also delay each stable checkpoint by up to a second.

## What sets the tail

- **Usually not the log.** In runs 1, 2 and 4, its p99 was under 3.2 ms, and its longest sync 32, 18 and 15 ms, while single seconds had a p99 of up to 330 ms.
- **CPU time is short on both sides.** The generator used 1.7 to 1.9 of its two cores, and its p99 send delay was 12 to 39 ms in runs 3 and 4. A replica's protocol threads used 1.35 of its three cores,
  beside the executions. In run 4, the p99 of the pool was about 15 ms, of agreement 25, and of the last reply 18. A snapshot's build takes 27 ms, and a save 17 ms, once a second. Which thread starts a spike was not found.
- **On a slow disk it is the log.** In run 3, its p99 was 12 to 23 ms in five of six phases. The two longest syncs, 143 and 89 ms, overlapped the preallocation of log segments by 6 and 3 replicas,
  which then took 71 ms in the median instead of 12. The logs grow at the same rate, so replicas preallocate together. That ends once segments are reused. The remedy is a separate `agreement_directory`.

## Disk bytes

| Bytes per request, on all ten replicas | |
|---|---|
| History | 3,850 |
| Agreement log, in aligned writes | 2,700 to 2,880 |
| Checkpoint tables | 1,150 to 1,420 |
| Pages of objects | 980 |
| The objects' journal | 490 |

These runs were longer than the earlier ones, and wrote 9.3 KB. Seven tenths are the two copies of each request that every replica stores, and only a new format would shrink those.
