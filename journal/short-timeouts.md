# Short timeouts

**Problem.** With timeouts of 100 or 200 ms, an overload lowered the accepted rate to a few percent of the capacity, and the failed calls still took effect.
Admission bounded only the wait in the pool. A full window then added 60 ms, a block interval of up to 80 ms and three ordering delays.

The simulator's four replicas with 80 clients hid most of it, since each client's congestion window kept the backlog short. Ten replicas with 1,000 clients showed it.
They also showed a second fault: an overload with timeouts of 2 s left calls with 100 ms nothing.

## Options

| Option | Result |
|---|---|
| Only refuse a request whose reply would be late | Not built. Callers with long timeouts keep the window full, so no short call would ever be admitted |
| Let workers start the earliest deadline first | Not built. A request still waits for earlier writes, and its executors must all choose alike |
| Limit the window to a third of the shortest recent timeout, and queue the excess in the pool | Chosen |

The choice has four parts. None is a new feedback loop: the window's existing loop gets its target from the timeouts. No loop was removed either.

1. The window is at most a third of the shortest timeout. Its floor keeps two requests per thread, so that one caller with an impossible timeout cannot close it.
2. A proposer skips a request that the uncertified work would make late. It expires without effect.
3. A request that would be refused is urgent from its arrival if the pool has longer timeouts. Urgency already bounds a client's lead to 100 ms of its work, so a short timeout buys no larger share.
4. The client's congestion window lets such a call pass.

## Figures

These are simulated, with ten replicas and 1,000 clients, as shares of the capacity. The old figures count requests. The new ones count their cost, since cheap requests are refused less often, which gave counts of up to 113%.

| Offered | Accepted before | Ordered but failed, before | Accepted now | Ordered but failed, now |
|---|---|---|---|---|
| 1.15 with 100 ms | 102% | 0% | 100% | 0% |
| 3 with 100 ms | 49% | 43% | 100% | 0% |
| 10 with 100 ms | 104% | 18% | 100% | 0% |
| 3 with 100 ms; 0.2 with 2 s | 2%; 20% | 65% | 80%; 20% | 0% |
| 0.2 with 100 ms; 3 with 2 s | 0%; 104% | 0% | 20%; 78% | 0% |
| 0.02 with 15 ms; 1.5 with 2 s | 0%; 100% | 0% | 0%; 89% | 0% |

The last row is the price. With the production agreement, links of 1 ms, objects of 100 KB and stalls, the first three rows are 93%, 91% and 91%, and 1%, 4% and 3% of the ordered requests are late.
When the proposer counted the wait after ordering once instead of twice, 1%, 4% and 5% were late.

Without part 4, the short calls of the fifth row got 13% instead of 20%. I first blamed the factor of 2 in the estimate of an urgent request's wait. Removing it changed nothing there, and lowered the long calls of the fourth row to 18%.
Parts 1 to 3 were not measured separately.

A first version trusted the unsigned timeout of a submission. A faulty replica could then have relayed a request with a timeout of 1 ms, and a correct leader would have skipped it. A timeout now never counts as earlier than the signed deadline.

## Real processes

These are runs of `workloads/short_timeouts.toml` with four replicas, sleeping executions, phases of 3 s and checked replies. The roofline is 1,000/s.
**Other programs loaded the machine to three or four times its cores**, so the figures show the collapse and its end, but not the capacity.

| Accepted per second at load | 1.15 | 3 | 5 | Failed calls that took effect |
|---|---|---|---|---|
| Before, one run | 90 | 0 | 0 | 7,090 of 27,217 |
| Now, the runs before and after it | 784; 804 | 672; 726 | 620; 606 | 1,105 of 21,131; 1,097 of 20,957 |
| Now, a later run beside a large build | 369 | 63 | 3 | 937 of 27,752 |

At load 10 the load generator itself was late by tens of milliseconds, and both versions got about 120/s. Adding the wait for a request's inputs to the proposer's estimate gave no result beyond that noise, so it was left out.

## Next

- Run the workload with ten replicas on a quiet machine. The target of 85% is met only in the simulator so far.
- The estimates assume the nominal speed until the pool counts as saturated, which a pool of short calls rarely does. A cluster that is slower than its costs thus orders some requests too late.
- A skipped request stays pooled until its deadline, and its caller learns of the failure only at the proof of expiry or the timeout.
- A request whose own cost exceeds its timeout is still ordered. Refusing it needs the measured cost, since a declared one may be too high.
- While an executor is silent, its requests fill a short window sooner, which also slows callers with long timeouts until the demotion. That is not measured.
- Key the congestion window by the timeout's magnitude. Short calls now bypass it while their identity has a long call open.
