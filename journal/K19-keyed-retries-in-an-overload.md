# K19: keyed HTTP retries sustained an overload

**Found by** the [independent check](independent-check.md).

**Symptom.** At a load average of 190, HTTP calls waited for up to 194 s, and the cluster ordered over 26,000 repeats of keys.

**Not reproduced** in the simulator. Four replicas could execute 200 requests/s. One client offered 600 keyed writes a second for 10 s, and otherwise 120 or 160 (one run each).
Like an HTTP caller, it repeated each call at once after a timeout of 4 s, as a new request with the same key.

The backlog of about 4,000 calls drained at 80 and 40 a second, which is all the spare capacity. In the first run, 19,200 keys took 74,456 requests, of which only 19,214 were ordered.

**Reproduced in part** on real processes, at load averages of 100 to 240. Ten replicas got keyed deposits through a gateway for 40 s, and were all paused for 8 s. As in the recorder, each call
was repeated after 50 ms, with timeouts that grew from 0.5 to 4 s. Each row is one run, and the other load makes them noisy.

| Cores of all replicas, offered rate | Build | Ordered repeats, of all ordered requests | Longest wait |
|---|---|---|---|
| 3, 500/s | `f913109` | 2% | 12.5 s |
| 2 with the gateway, 600/s | Release 0.3; `f913109` | 1%; 1% | 33 s; 47 s |
| The same, on a busier machine | `f913109`; with the window | 7%; 7% | over 60 s each |
| 2, 600/s | With the window of [callers-6](callers-6-burst-on-the-clients-link.md), two runs | 1%; 6% | 11 s; 52 s, with 16 s without an answer |
| 1, 450/s, which exceeds its capacity | `f913109`, two runs | 19%; 15% | 50 s; over 60 s |
| | With the window, three runs | 33%; 24%; 12% | over 60 s |
| | And calls with under 3 s left are sent last, two runs | 18%; 8% | over 60 s |
| | And a call that times out halves the congestion window | 16% | over 60 s, with 8 s without an answer |

So the overload ends wherever the cluster has spare capacity. Without any, a tenth to a third of its work is repeats, and all builds had seconds without an answer.

**Cause.** A request is ordered, but answered after its timeout. Admission's estimate misses a coordinator without CPU time, and pools held up to 2,000 requests at 300/s. Where metrics were sampled, few blocks
became final during the gaps. The gap of 16 s had no samples, and did not recur in three runs with them.

**Fix.** None. Halving the window did not help, and calls for one blocked object would then limit all calls of their identity. It was not kept.

The next thing to try is to let a gateway wait for its unresolved request with the same key, instead of sending a new one.

**Test.** `repeats_of_a_keyed_call_whose_answer_is_late_are_not_ordered` in crates/selex-sim/tests/scenarios/overload.rs, expected to fail. It shows the cause for one call, but not the share of repeats:
the simulator charges no CPU time for coordinators. Pausing all replicas for 0.9 s of each second gave only 0 to 8 repeats for 400 keys, with six seeds.
