# Status reports what callers get

**Problem.** In an overload with timeouts of 100 ms, the page was green at 390 requests/s while clients got 3. Status said "Serving" while all
four holders of a bucket were dead. A gateway with a revoked key was ready.

## Late replies

| Option | Result |
|---|---|
| Compare the certification with the signed deadline | An attempt of 1 s can belong to a call of 30 s, so timely replies would count as late |
| Clients report their failures | A new message, and a client that has exited sends none |
| **Each submission states the time until its caller's timeout** | Chosen: two unsigned bytes |

A client can make its own replies late. So they make the state `overloaded`, and never an outage, which would make every firm's gateway unready.
The figure errs where many replies are within a few milliseconds of the timeout: with equal costs of 60 ms in the simulator, it was 60% for a true 50%.

The collapse to 3 requests/s did not recur in four configurations on a busy machine. Those runs showed another false report: at 900 requests/s with
timeouts of 100 ms, 68% of the calls were refused, and the page was green. Refusals are unverified, so they counted only while the pool had a standing backlog,
which short timeouts prevent. They now also count while verified requests wait for a quarter of their lifetime, which is where refusals start.

## A bucket without a holder

"No replica has the bucket complete" would also hold during the verification after a start. So a maintainer with all its workers counts as a holder. With at
most f faults, each bucket has one. A liar can claim a copy, so an ordered request that has waited for 10 s is a partial outage too.

It is a state of its own, since an outage fails the readiness of all gateways, although 62 of 63 buckets were served.

## The gateway's key

An ordered read per probe would fill the history. The gateway instead sends a query for changes after the last possible position, which replicas answer at once
after checking the key, and takes the first f + 1 equal answers.
