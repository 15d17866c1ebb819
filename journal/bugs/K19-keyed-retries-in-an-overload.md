# K19: keyed HTTP retries sustained an overload

**Found by** the [independent check](../independent-check.md).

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

Halving the window did not help, and calls for one blocked object would then limit all calls of their identity. It was not kept.

**Fix.** A call with the key, payload and priority of its identity's unresolved request reuses that request (`identity/reuse.rs`). Replicas order it at most once, and answer it again from its session.
After its last call has ended without an outcome, the client keeps its number for 2 s, and sends nothing for it (`tracker/abandoned.rs`).

| Case | Behavior | Reason |
|---|---|---|
| 2f + 1 replicas refuse the request, or it has expired | It is not kept | A request that was sent before passes the congestion window |
| The reply quota refuses a request, or 8,192 are kept | All, or the oldest, are released | They hold back acknowledgements |
| A reused request was refused for the key quota | The call sends a new request | Another gateway may have used the key since |
| A slow link lengthens attempts | Only up to the age of a call that still waits | A caller knows only its own call's age |

Waiting for a late answer without keeping the number was not built: once the number is acknowledged, no replica can say whether the request was ordered.

Ten replicas on one core got 13,500 keyed deposits through a gateway in 30 s, with the pause and the timeouts above. Each row is one run, at load averages of 60 to 100. In those that ended, the balances rose by exactly 13,500.

| A call ends by | Build | Ordered requests | Longest wait |
|---|---|---|---|
| `Request-Timeout` | Before | 38,172 | 108 s |
| | Before, on another core | Not finished after 280 s. The load script was not ruled out as the cause | |
| | With the fix | 14,390 | 61 s |
| A disconnect | With the fix | 14,025 | 44 s |

**Cost.** A session's acknowledgement can lag by 2 s more. [Reads are not reused](repeats-1-stale-keyed-read.md).
A repeat through another process, with another payload, or over 2 s later is still a new request.

**Tests.** `repeats_of_a_keyed_call_whose_answer_is_late_are_not_ordered` in crates/selex-sim/tests/scenarios/overload.rs was expected to fail. It now repeats one payload, since the simulator makes each new one unique.
`crates/selex-client/src/tracker/tests/reuse.rs` has the other cases.
