# Short timeouts at ten times the capacity

## Problem

`short_timeouts` accepted [half of the capacity](request-path-third-figures.md#short-timeouts-and-risk-arrays) at load 10, with 4.9 to 6.8 executions per accepted request. The target is 85% of 1,594/s, or 1,355/s.

An instrumented build traced each request through the client and all replicas. The cluster usually ordered 1,350 to 1,480 requests/s, so refusals did not take its CPU time. There were three causes:

1. **An executor that had refused a request did not reply.** Replicas refuse separately, and a refusal dropped the subscriber. The client needed a poll, and the first one after an answer is due
   after as long again, which is past the timeout. Only fallbacks and the poll for the expiry at 75 ms recovered such replies, by accident.
2. **The admitted requests took 75 ms in the median.** The limit on the wait in the pool ignored the 30 to 40 ms after ordering. So half of the calls polled all replicas for their expiry.
3. **The clients' program overloaded itself.** Its two cores read 55,000 to 100,000 refusals and expiries per second, and 55% of their time was in the kernel. A flow's limit needed f + 1 refusals
   within 2 s, which its own pauses of 500 ms prevented, so its next call went to all replicas. A call that timed out paused nothing. In the worst state, calls left 25 ms late, replies were read 26 ms late,
   and an almost idle cluster answered in 18 ms: 455 requests/s were ordered and 126 accepted.

## Options

| Option | Result |
|---|---|
| Only stop fallbacks and expiry polls, and extend the limit | **Worse:** 1,089/s against 1,332 at load 3, and 1,053 against 1,196 at load 10. That showed the first cause |
| Never refuse a forwarded request for its wait | Not built. A faulty entry replica could fill all pools, and a request that its client sends to all still loses its subscribers |
| Poll the refusing replicas at the first answer | Not built. It adds messages to an overload |
| **A replica keeps a refused request's subscriber for 2 s** | Chosen |
| Subtract half of the unfinished work from a request's time | 1,059/s at load 10, against 1,218 for all of it |
| **Subtract all of it, up to half of that time** | Chosen. Without the bound, a full window of long calls would exclude short ones, and so never shrink |
| **A limited flow's short calls send no probe or expiry poll, a timeout pauses the flow, and a call that its program has delayed ends at once. Each further replica's refusal extends the limit** | Chosen. f faulty replicas can extend it f times, and a timeout cannot |
| Pauses of up to 1 s | 1,378/s against 1,387, with 0.16 core less in the clients. They would delay the recovery |

## Results

The runs had 32 cores without AVX-512, ten replicas, 5,000 portfolios and phases of 3 s, with seeds 8202 to 8208. One build switched the changes between phases, and included the [probes](silence-probes.md).
Of the replies, 5,639 were checked, without a violation. Up to 2.5% of the CPU time was stolen.

| Load | Accepted per second before | After | p50 before; after, ms |
|---|---|---|---|
| 1.15 | 1,461, 1,570, 1,511 | 1,487, 1,450, 1,513, 1,498 | 56; 41 |
| 3 | 1,395, 1,432, 1,430 | 1,476, 1,462, 1,478, 1,472 | 72; 50 |
| 10, after an overload | 986, 1,022, 1,145 | 1,460, 1,387, 1,433, 1,435 | 77; 54 |
| 10, directly after load 0.5 | 304 | **765** | 82; 54 |

At load 10 the median is 90% of the capacity, with 4.06 executions per request. The shorter queues cost about 2% at load 1.15.

| Load 10, with all changes but one | Accepted per second | p99, ms | Clients' cores |
|---|---|---|---|
| All changes | 1,460, 1,433, 1,435 | 73, 85, 83 | 1.4 |
| Without the subscribers | 1,020, 970, 1,058 | 99, 99, 99 | 1.4 |
| Without the unfinished work | 1,419, 1,435, 1,439 | 89, 91, 95 | 1.4 |
| Without the client's changes | 1,364, 1,320, 1,387 | 87, 96, 95 | 1.8 |

## What remains

- **A sudden step to load 10 misses the target in its first 3 s** (one run). No flow is limited yet, so each client's first refusal goes to all replicas, and the one program that runs all clients reads the responses too late to limit them.
  How long that lasts is not measured. Ending a call at one replica's refusal would avoid it, but would let a faulty replica refuse calls on an idle cluster.
- The clients ask all replicas for the time 1,800 times a second. That is about half of their remaining messages, and follows from the bound on the block clock's slew.
