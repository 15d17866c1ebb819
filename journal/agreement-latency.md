# Agreement's latency and CPU time

## Problem

With the best prototypes on the rig, a block was final 14 ms after its proposal, where a program that only sends the same messages needs 9. On one machine a block costs
each replica about 2 ms of CPU time. The prototypes had tried direct socket writes, a check on arrival, compact blocks and longer terms. None of them alone left the rig's noise of about 5 ms.

## Method

One machine of 32 cores, ten replicas, variants in turn, three rounds. Pairs are p50/p99 in ms, and CPU times are sums over the replicas.

- **Dedicated:** coordinators with their own threads, four sleeping workers each, 3 s at 10,000/s. The host was disturbed in the first round.
- **Embedded:** `peak` with portfolios of 20 KB, 5 s at 1,480/s.

| Dedicated | Agreement | Whole wait |
|---|---|---|
| As built, but with 1,000 writes per second | 13.0/42, 7.3/26, 6.8/27 | 28.6/75, 16.9/48, 16.0/51 |
| Peer sockets on the shared threads | 14.3/46, 7.9/30, 7.5/31 | 25.6/70, 16.0/46, 15.5/46 |
| No check on arrival | 11.3/44, 7.4/23, 7.4/29 | 23.2/69, 16.6/44, 17.0/43 |

| Embedded | Agreement | Whole wait | CPU time of coordinator and log, s |
|---|---|---|---|
| As built | 7.1/14, 7.3/16, 7.5/16 | 30.5/75, 28.2/65, 28.1/62 | 16.3, 16.3, 17.0 |
| No check on arrival | 7.6/20, 7.8/16, 9.6/22 | 31.6/88, 29.2/61, 31.7/63 | 16.2, 16.5, 17.8 |
| Batched votes | 17.0/24, 17.2/24, 16.8/24 | 31.5/66, 29.4/63, 28.5/56 | 14.6, 14.8, 14.9 |

## Kept

- **The block interval is the one that is set.** Each proposal was scheduled from the previous one's late timer, so 8 ms became 9.4. On a simulated clock, 10.1 ms now gives 200 blocks where it gave 184.
- **A block is checked on arrival,** while its leader syncs. Embedded, that gains 0.5 ms of agreement and 1 ms of the wait. Dedicated, it is not resolved. Each own vote permits one such check,
  and the header is checked again when the leader's vote comes. Small blocks no longer wait for that vote, which removed a threshold and the urgency of agreement's frames.
- **The peer sockets are on agreement's thread,** and other threads decode the receipts. A vote needs two wake-ups fewer per hop, so direct writes and a reader per peer are unnecessary.
  Agreement gains 0.6 ms of p50 and 3 of p99, for equal CPU time. **The whole wait did not gain here:** it was 0.5 to 0.9 ms longer, with all of a replica's threads on three cores.
  The change moves 0.15 core to agreement's thread. I kept it because on the rig that thread has a core to itself and used 0.19 of it, while the connections' threads used 1.0.
- **The lookahead is six views, not three.** On the rig, agreement took over 20 ms, which is four blocks of 5 ms. With a lookahead of 6 and terms of 64 views, one run of 5 s had a p50 of 42 ms and
  agreement took 16, against 51 and 24. With 8 ms blocks it had 48 and 20, and with 8 ms blocks but neither change, 46 and 21. The lookahead's share of that gain is not measured. The library treats it as local policy.
- **Log preallocation is no longer paced.** Its gain was never confirmed ([agreement-engine.md](agreement-engine.md)). I did not measure its removal alone.

## Rejected

**Batched votes.** A finalize vote waits for the next notarize vote, and shares its sync and its packets. The commit "Try writing each finalize vote with the next notarize vote" has it.
It saves 0.035 core per replica and 19% of the TCP segments, and lowered the p99 by 2 to 9 ms near capacity. A second series on a disturbed host agreed: 73, 419 and 73 ms against 81, 1,566 and 90.
Blocks of 14 ms instead of 11 are no substitute (150, 448 and 107). But finality takes 10 ms longer, which only long queues hide. It would need one more rule in admission that turns it on
near capacity, for 1% of the CPU time, and I did not measure it at lower loads or with faults.

| Not built | Why |
|---|---|
| Fewer signature checks | Curve arithmetic is 11% of `ordering_benchmark`'s CPU time. Votes are checked in one batch per quorum, and later votes and certificates are dropped unchecked |
| Votes without certificates | They are an estimated 2 of a coordinator's 38 MB/s, add no frame, and repair lost votes |
| Fewer copies of a block | I estimate a few µs per copy of 50 KB |
| Longer terms | A new leader waits for a notarization. At 16 ms that adds an estimated 1 ms to the mean wait, and the run above suggests more. The term length also bounds censorship, and fixes the leaders of views in stored logs |

The profile is otherwise flat: the kernel has 38%, and no function outside it has 3%. **The cost per block is therefore unchanged.**
