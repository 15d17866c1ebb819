# entry-2: a few calls are refused after a stall below the capacity

**Found by** a model [review of seeds](../changed-tests.md), in the simulator. It takes a pause of more than f replicas. No answer was wrong.

**Symptom.** Two of four replicas pause for 400 ms, at 30% of the capacity and with timeouts of 1.5 s. When they resume, they refuse requests of the busiest client as overloaded, and some calls end.
This happened with none of 60 seeds before entry replicas, and with 12 of 60 on 55f55bd2.

**Cause.** In two of those seeds, the refused requests were from the start of the stall, and reached a resumed replica behind over 200 newer ones. With 0.7 s left, their limit on the wait was 0.18 to 0.36 s.
The estimate was 0.23 to 0.26 s, twice the backlog, since later arrivals may pass a busy client. When clients sent to all replicas, the oldest requests arrived first, and found a short queue.

**What remains.** With [probes instead of fallbacks](../silence-probes.md), 3 of 120 seeds fail, two of them with a single refusal. Those were not traced.
Not tried: an estimate from the measured rate of arrivals. By calculation it would be 0.17 to 0.19 s, which is still near the limit.

**It has become rarer, but is not fixed.** The likely cause is d3f5b6c0, which lets a forwarded request wait 1.2 times as long, and changed the retries. That is not confirmed.
With the timeout of 1.5 s, none of 300 seeds failed on one later commit. On another, seed 287 had one refusal, and 297 seeds passed; two were not run. With slightly shorter timeouts it is common, with one to three refusals per run:

| Timeout | Failing seeds of 24 |
|---|---|
| 1.4 s | 3 |
| 1.3 s | 18 |
| 1.2 s | 24 |

**Test.** `stall_below_the_capacity_causes_no_refusal_with_any_seed` is expected to fail. It tries its 300 seeds with 1.3 s before it does with 1.5 s, so it does not depend on a rare schedule, and a fix must pass both.
