# Where the time goes in release 0.5

These runs of 79a2c242 had **136 machines, with half of the full size's cost and bytes per request**. They precede the changes for speed of release 0.6.

**The cluster mostly waits for its coordinators' packets.** With a connection per firm, three faulty replicas collapse it. With shared connections, the same machines carry the load.

## The run

The full size was requested and not available. This is the largest size that was: 10 coordinators and 100 workers of 8 cores, and 24 load generators, with a round trip of 2 ms when idle.
It is `full_scale` with a new seed, half the cost (2.27 ms measured) and half the portfolio size (2 million of 100 KB). So clients and coordinators have the full size's load, and each worker its CPU time and bytes.
Each column is one run at 40,000 requests/s from 3,000 firms. "Faulty" means one replica killed and two lying. The shared runs came second, on warm caches.
A 512th of the portfolios was checked over both runs: 11,976 replies, with no violation, and no request unanswered. A sampler recorded every machine's CPU time, packets and disk once a second.

**The limit.** A request needs six one-way delays and two syncs of 0.6 ms, with its execution overlapping them: about 8 ms. The workers allow 800 cores / (4 × 2.27 ms) = 88,000/s, or 61,700/s with three faulty.
These machines are far from that: a program that only sends the messages had a p50 of 71 ms and a p99 of 470 ms in one run. It repeats no slow machine's work, so here it is no lower bound.

| | Own connections | The same, faulty | Shared connections | The same, faulty |
|---|---|---|---|---|
| Accepted per second | 38,927 | **27,687** | 39,838 | 39,969 |
| p50; p99; longest wait, ms | 461; 1,522; 6,530 | 6,233; 23,113; **50,856** | 69; 219; 587 | 99; 239; 1,223 |
| p99 until the first reply, ms | 1,012 | 22,696 | 81 | 107 |
| **Mean ms in each stage:** the median; the 90th percentile; the worst coordinator | | | | |
| Client | 11; 12; 13 | 1,859; 2,568; 2,917 | 0 | 0 |
| Pool | 44; 51; 56 | 2,587; 2,756; 3,036 | 7; 9; 9 | 5; 9; 16 |
| Agreement | 91; 99; 104 | 133; 160; 216 | 20; 21; 22 | 19; 20; 29 |
| To a worker and back | 29; 79; 134 | 35; 83; 165 | 11; 14; 18 | 12; 14; 22 |
| Inputs | 34; 42; 43 | 50; 66; 70 | 4; 5; 7 | 6; 7; 7 |
| Queue | 54; 77; 78 | 136; 143; 165 | 5; 6; 7 | 17; 21; 22 |
| Execution | 2.3 | 2.3 | 2.3 | 2.2 |
| From its own reply to f + 1 receipts | 181; 213; 218 | 329; 358; 378 | 29; 31; 32 | 37; 40; 44 |
| **The median coordinator** | | | | |
| Cores in selex; outside it, mostly the network; idle; stolen | 2.6; 1.5; 3.0; 0.7 | 2.4; 1.6; 3.1; 0.7 | 2.7; 1.2; 3.3; 0.7 | 2.6; 1.2; 3.5; 0.4 |
| Packets per second, in; out | **41,300; 41,400** | **40,100; 38,000** | 16,800; 18,900 | 17,400; 19,200 |
| Disk busy | 8% | 5% | 16% | 12% |
| Speculations; escalations per second | 1,107; 825 | 1,233; 665 | 15,035; 0 | 14,551; 0 |
| **The median worker** | | | | |
| Cores executing; otherwise in selex; outside it; idle; stolen | 4.1; 0.8; 0.5; 2.0; 0.3 | 4.0; 0.6; 0.6; 2.5; 0.2 | 3.8; 0.4; 0.5; 2.7; 0.4 | 5.5; 0.6; 0.6; 0.9; 0.3 |
| MB/s sent; disk busy | 38; 6% | 48; 7% | 29; 6% | 47; 8% |
| A client's packets per request, out; in | 8.1; 8.0 | 10.5; 9.9 | 1.7; 2.1 | 1.6; 1.7 |

Loading the state: half of the workers had finished after 65 s, 90% after 90 s, and the last after 123 s. For the coordinators, it was 38, 39 and 56 s.

## Why

- **Packets.** The busiest coordinator received 42,100 packets/s without faults and 41,800 with them, hardly more than the median, while 3 cores were idle. That is probably the limit of these machines' tunnelled network. Clients send and receive about three quarters of them.
  Votes and receipts then queue behind them, speculation stops, and late replies cause polls, which add packets.
- **The last ones were slower machines.** The worst coordinator lost 2.4 to 3.8 of its 8 cores to other guests, and the worst worker 5. A request waits for the slowest of four executors: with shared connections, the p99 is 81 ms for the first reply and 218 ms for the last.
  Yet hedges were 0.2% of the executions, of a budget of 4%, and backups on other workers 2%, while workers had 2.7 cores idle.
- **Refusals amplify.** A request that all replicas refuse is submitted 49 times in its first second. By reading, its retries repeat one random draw for 5 s (`admission/shedding.rs:276`, `identity/request.rs:167`), and `shed_calls` shortens the backoff.
  A replica that lies only to clients causes 8 polls per request, and is never demoted.
- **Fetches have no budget,** by reading: "busy" is sent as "absent", about ten misses ask every worker, and a replay starts after a fixed 300 ms (`worker/acquisition.rs`).

## The slice

It has 20 workers with the full cost and portfolio size. These are single runs; a 256th of the portfolios was checked, with no violation.

| Offered | Result; pairs are p50/p99 in ms |
|---|---|
| 5,000/s with three faulty, from 8 generators | 31/67. So the workers carry their share of the target load |
| The same from 2 generators, whose machines then had 24,000 packets/s each way | 377/1,860. Without faults they had 30/81 |
| 10,000 and 14,000/s; then the backlog | 7,200/s accepted, with 100 to 120 KB fetched per request; then 8,200/s with 57 KB. The roofline is 9,600/s. The longest wait was 45 s |
| 4,500/s while a wiped replica refills 35 GB | 46/131, for 82 s |
