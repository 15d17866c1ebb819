# Flooding clients and long waits

Figures are from the simulator unless they name real processes.

## A burst of costly requests

The scenario with 200 group reads of 32 MiB exceeded its 200 ms on 7 of 24 seeds, with up to 327 ms.

| Change | Result |
|---|---|
| Requests first seen in a block count their objects' sizes | 11 of 36 seeds still fail. It is right, but was not the cause |
| Heavy clients start in their shorter window, and get the normal one after 2 s alone | 60 of 60 pass, and the longest wait is 9 ms |

The burst had filled the normal window while its inputs were not cached, so that window took three times its estimate. The price is that
a sole client gets less than the full capacity for its first 2 s. A light client that first appears after those 2 s still waits behind one normal window.

## A client with a high weight

The [flood](independent-check.md#findings-after-the-speed-work) came from a client of weight 256. A client was heavy above 1/16 of the window per unit of weight,
so this one never was. Also, only a proposer noticed light clients, and remembered them for less than one rotation of the leaders. Every replica now looks at each final block.

| Heavy at the latest above | A light client's p99 | Accepted, of the roofline |
|---|---|---|
| no limit | 955 to 1,344 ms, and two thirds refused | 99% |
| the heavy clients' window | 29 to 63 ms | 85% |
| **the window for low priorities** | 37 ms | 99% |

Those are four seeds. On 10 of 36, single requests of the light client were still refused or late: the estimate followed the weights, although the proposer lets it pass.
The estimate now leaves out the longest backlog of another client, and 48 of 48 seeds pass. Several flooding clients with high weights still fill the window, as their weights allow.

On real processes, `measure_isolation` has the case `high weight`. Ten replicas with embedded workers, three consecutive runs of 3 s per version, with 1 to 2% of stolen time:

| | Others' p50 | Others' p99 | The flood |
|---|---|---|---|
| Before | 11 to 39 ms | 55 to 167 ms | 658 to 761/s |
| After | 11 to 13 ms | 25 to 42 ms | 608 to 640/s |

So the flood loses about a tenth while light clients are active. In two noisier pairs the gain was lost: p50/p99 of 67/299 and 28/208 ms after, against 93/209 and 35/181 before.

## Single waits of several seconds

With 80 clients at 1.1 times the roofline for 6 s, the median wait was 0.24 s and the longest 5 s.

| Change | Longest wait |
|---|---|
| Requests that are served in arrival order advance the virtual time | 5.1 to 5.8 s. A wrong guess, not kept |
| **Later arrivals at most double a wait**, whatever the offered load | 1.3 to 1.6 s, without a refusal, on six seeds |

In any overload the offered load had multiplied the estimate by 16. Requests were refused far below their limit, and each retry started at the end of the queue.
With a fixed factor of 4 or 16, the scenario of a stall fails on 12 of 12 seeds; with 2, on none.

Skewed traffic still has long waits. On real processes, `peak` at load 0.97 for 15 s, without timeouts, had a longest wait of 15 s before, and 13 s after on a noisy host.
Fair queueing gives the whole excess to the busiest firms, which explains that size; it was not traced per firm.

A shortened `abandoned`, one run each before the last change of the estimate, accepted 1,608 and 1,576/s at three and ten times the roofline, against 1,647 and 1,604/s before this work.
In both, over 1% of the failures came at the deadline.
