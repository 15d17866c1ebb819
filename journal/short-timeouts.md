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

## Separately connected clients

With ten real replicas and 1,974 clients, load 10 left a third of the capacity. The execution threads were two thirds idle, and the generator's two cores were full from load 3 on.
A refused call cost a message to and from every replica. The congestion window did not help: it ended when its identity had no open request, and most firms have under one.

| Option | Result |
|---|---|
| Replicas grant a rate | Not built. It needs a new control loop and a new message, and a firm with one call per second reacts too slowly |
| Only a pause in the client | Not built. By arithmetic, 2,000 clients need pauses of 2 s, which delay the recovery as long |
| The entry replica's refusal always ends a call | Not built. One faulty replica could refuse calls on an idle cluster |
| The window outlives its requests, and continues below one as a pause of up to 500 ms. While it lasts, the entry replica's refusal ends a call | Chosen |

Only f + 1 distinct replicas start or extend that state, and each refusal changes the entry replica. Within it, a faulty entry replica can end a call that a correct one would have admitted.
Windows are now keyed by the timeout's magnitude, which replaces the bypass for short calls. An answer within 100 ms widens a window, since an eighth of a short timeout was never met.
Clients refresh the time at 7/8 of its allowed age instead of half. No control loop was added or removed, and these parts were not measured separately.

The runs alternated on 32 quiet cores of an AMD EPYC, with seed 81427, 5,000 portfolios and phases of 3 or 4 s. An eighth of the replies were checked, without a violation.
`peak` saturates at about 1,550/s, so the target is 1,320/s.

| Load (offered per second) | Accepted before | Accepted after | Generator's cores before; after |
|---|---|---|---|
| 1.15 (2,139) | 1,268, 1,387, 1,385 | 1,442, 1,418, 1,432 | 1.3; 1.0 |
| 3 (5,607) | 1,189, 1,237, 1,239 | 1,275, 1,287, 1,279 | 1.9; 1.3 |
| 10 (18,540) | 398, 443, 589 | 1,095, 615, 1,256 | 2.0; 1.9 |
| 0.5 afterwards (939) | 868, 896, 942 | 911, 909, 927 | 1.6; 1.1 |
| Failed calls that took effect | 1,370, 1,435, 1,700 | 1,980, 1,713, 1,798 | |

At load 10, a timeout counts from the scheduled time, and the late generator reads some replies after it. The p99 of the accepted calls was 312 to 386 ms before, and 119 to 244 ms after, so that row overstates both.

At load 3 the accepted calls had a p99 of under 90 ms, yet there were 4.7 executions for each. So the lost ones were not slow: their clients had given up after 2f + 1 refusals, while the leader had pooled them.
A call with under 250 ms left now waits for all replicas. That change is **not in the table**. In one pair of runs on a shared machine, it lowered the executions per accepted call at load 3 from 4.59 to 4.15,
and the failed calls that took effect from 734 to 356. An entry replica now also repeats its check of the wait after the signature check, since a whole batch passed on one estimate.
That is not in the table either. Single runs on the shared machine accepted 1,062/s at load 3 with neither change, 1,120 with the first, 717 with the second and 1,427 with both; at load 10, 387, 540, 909 and 803. The noise is as large as these differences.

One later run with all changes, on that shared machine with ten replicas and phases of 3 s, accepted 1,530, 1,532 and 1,538/s at loads 1.15, 3 and 10, and 923 of 940/s afterwards.
One failed call took effect, and its 1,196 checked replies had no violation. It has no baseline run, and that machine's saturated rate was not measured.

## Next

- [Replies to refused requests](replies-to-refused-requests.md) has the later runs, and the causes of the loss at load 10.
- The estimates assume the nominal speed until the pool counts as saturated, which a pool of short calls rarely does. A cluster that is slower than its costs thus orders some requests too late.
- A skipped request stays pooled until its deadline, and its caller learns of the failure only at the proof of expiry or the timeout.
- A request whose own cost exceeds its timeout is still ordered. Refusing it needs the measured cost, since a declared one may be too high.
- While an executor is silent, its requests fill a short window sooner, which also slows callers with long timeouts until the demotion. That is not measured.
- The simulator has one tracker for all identities, so it shows neither of the faults of separate clients above.
