# Admission under overload

## Problem

In release 0.1, three times the capacity from callers with a 2 s timeout gave a goodput of 0 and no refusal. One firm's group
reads raised the others' median from 10 ms to 22 s. Only declared CPU time counted, in two windows, for cost and for count.

Figures from real processes are three runs on a quiet 32-core machine, of `workloads/abandoned.toml` and of
`margin/cli/examples/measure_isolation.rs` with 3 s per case.

## Refusals

Ten pools that each refuse above a sharp limit keep different requests: the first to arrive after a block take the free room,
and blocks arrive at different times. A caller then gives up on a request that one pool still orders. That was reasoned, not
measured. Each attempt now draws its limit from its signature, so the pools keep nested sets. None of 254,000 failed requests
took effect in each of the first three runs, and 0, 8 and 1 did in three later ones, all before their deadlines.

| Version | Result |
|---|---|
| The client gives up at its first retry if 2f + 1 have refused | Simulation: 1.2% of the failures came after 300 to 700 ms, from requests that one replica had pooled |
| It gives up once every replica that is shedding has refused | Simulation: failures after 2 ms (p99) |
| The same on real processes | 1,468 to 1,507/s accepted at 3 times the roofline, and 1,426 to 1,459/s at 10 times. But at 3 times, over 1% of the failures were expiries after 1.6 s. The house's identities have weight 256 and pass the firms' requests, so the median wait was 590 ms where about 200 were intended |
| The estimate is multiplied by the measured ratio of actual to estimated waits | The median wait fell to 439 to 475 ms, but over 1% of the failures were still expiries, now at 10 times too. The diagnosis was incomplete |
| The estimate includes how far the client's tag is ahead of the virtual time | A firm's second request waits for a whole round of the house's weights, even if its own queue is empty. Simulation with such weights: 34 and 53 expiries became none, and the p99 of accepted requests fell from 1.0 and 1.4 s to 0.58 s. On real processes the p99 of failures stayed at 1.6 s, so expiries have another cause too |

## Cost

Charging a client what this replica's own executions measured failed in the simulation: with 100 µs declared and 20 ms used, the
others' p99 was 1.5 s. The likely cause was that the selector kept such cheap requests on the same f + 1 replicas, so the other
leaders measured nothing. With factors exchanged between replicas, the p99 is 25 ms, against 15 ms alone.

## One window

A controller that shrinks the window whenever the delay is long would collapse when a fault adds delay without a queue. This
one shrinks only above twice the nominal window, and only to the recent peak of throughput. The former window on the number of
requests became part of the cost: 8 ns per byte, with 1 KiB of overhead per request.

## Heavy clients and low priorities

Fair order in the pool does not help a light client, whose request then waits behind a full window at the executors.

| Version | Result |
|---|---|
| One shorter window with a queue of 4 ms for both | Simulation: the others' p99 from 15 to 25 ms; low priorities get 65% of the spare capacity |
| 14 ms for low priorities | Simulation: 99% of it, at a live p99 of 27 ms |
| The same on real processes | The others' p99 from 12 ms to 74 to 515 ms with group reads, and 134 to 216 ms with listings. Listings load the coordinators, since each receipt carries the 64 KiB reply |
| Both windows shrink until the delay is within twice its value without such requests | Group reads: the others' p50 from 28 to 101 ms to 12 to 17 ms. Their p99 is 29 to 51 ms once the cost is known, and 317 to 475 ms in the first 3 s. Listings did not improve: 142 to 239 ms. The cause is not established; the share that a client has before it counts as heavy, 1/16 of the window, does not shrink |

A client whose declared cost is far too low still fills one window before its first executions are measured.

## Large replies

Retained listings were part of every checkpoint. Expiring them by time would turn the outcome of a request into unknown after a
long outage. Reads with large replies are now not retained at all, and a late repeat reads again. Four seconds after the floods, a
replica writes 45 to 266 kB/s and has 0.8 GB resident; release 0.1 wrote 122 MB/s and had 4 to 5 GiB, with a larger state.
