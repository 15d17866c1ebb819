# A coordinator under overload

All figures are single runs on the [rig](measuring-on-many-machines.md), with 20 threads per worker and nine load generators. Pairs are p50/p99 in ms.
Only the rows of one set of machines compare. The replies were not checked.

## Problem

Offered 120,000 requests/s, the rig accepted 48,000 to 54,000, although it carries 80,000. At 80,000/s, the p99 was 653 and 2,454 ms.

## Profile

These are cores per coordinator, from 3 s of `perf` on all ten, in set 1.

| Threads | 80,000/s | 120,000/s offered, 62,000 accepted |
|---|---|---|
| Signature checks (two) | 1.18 | 0.88 |
| Ordering | 0.64 | 0.98 |
| Connections (two) | 0.63 | 0.95 |
| Tracking | 0.63 | 0.51 |
| Agreement | 0.35 | 0.23 |
| Jobs | 0.29 | 0.34 |
| The network's tunnel | 0.54 | 0.48 |

At 80,000/s the ordering thread takes 8 µs per request, so its limit is 125,000/s. Its profile is flat, and mostly cache misses.
In the overload it takes 16 µs per accepted request. The addition is lookups in sessions and in the pool, and the encoding of refusals. From the
share of the cost estimate, I infer that it screened about twice as many submissions as were offered.

The cause is that replicas refuse separately. With 3,000 firms, one request more in a firm's queue moves its estimated wait by 33 ms, so
many requests are pooled by some replicas and refused by others. Each of those is retried and polled until it expires, at all ten replicas.

## Experiments

| Set | Variant (cumulative) | 80,000/s | Accepted of 120,000/s, with 2 s timeouts | The same without timeouts |
|---|---|---|---|---|
| 1 | Before | 103/301 | 59,704 | |
| 1 | Equal time for agreement and clients; speculation only when idle | 89/176 | 62,213 | |
| 1 | No speculation (not kept) | 101/259 | | |
| 2 | A congestion window, for calls with short timeouts | 101/284 | 90,872 | 69,516 of 110,000 |
| 3 | The same | 111/278 | | 58,393 |
| 4 | Longer calls queue in the client; also [fewer substitutes](redundant-work-under-overload.md) and signatures checked once | 68/157 | 97,409 | 82,813 |

- My first guess was that agreement's priority starved the submissions. Equal shares lowered the executions per request in the overload from 4.57 to 4.08,
  and the longest step from 256 to 48 ms, but hardly raised the rate. Its run at 80,000/s also had a longer warm-up than the other two of set 1.
- Speculation costs 0.07 core of the ordering thread, and saved 12 to 14 ms of the p50 at both 40,000 and 80,000/s. So it stays.
- The window is the gain. The share of answered requests that polled fell from 26% to 8%, and the median wait from 938 to 254 ms.
- Set 3 was meant to test the queue, but its build had failed and it ran the previous program. An earlier run's results were lost.

## Choice

A client halves an identity's open requests when f + 1 replicas refuse one, as TCP does on a loss. Fewer refusals could be lies. A hot object gets
its own refusal, `Throttled`, because a window would put the identity's other requests behind it.

| Not built | Why |
|---|---|
| Refusing on the connection threads | It makes a refusal cheaper, but the replicas would differ even more |
| A window that follows the delay | A stall, a hot object or a short timeout would close it |
| Admission on several threads | Without the repeats, the ordering thread is no busier than the tracking thread, and the machine has under 3 idle cores |

## Left

- Without timeouts, the pool grows to its memory limit before the first refusal, and the rate is 15% lower. One replica was demoted for 3 s in that run.
- At 80,000/s every stage takes twice as long as at 40,000/s, and the connection and signature threads wait 0.2 s per second each for their cores.
  The floor program had a median of 209 ms at that rate, in set 3.
- A few requests wait for seconds at 80,000/s. I suspect the chain of the hottest portfolio, and did not trace them.
