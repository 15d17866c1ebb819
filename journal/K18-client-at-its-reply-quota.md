# K18: a client at its reply quota recovers slowly

**Found by** a load test, and listed in the manual as a limit.

**Symptom.** With 120,000 open calls on a busy machine, one client stayed below 100 requests/s for up to 70 s.

**Not reproduced** in the simulator, with four replicas, the model agreement and one client's writes without a timeout (one run each):

| Calls | Reply limit, bytes | Fault during the burst | Refused for the quota | All answered after | Slowest whole second |
|---|---|---|---|---|---|
| 12,000 | 4,000 | None | 9,473 | 6 s | 1,533 answers |
| 30,000 | 1,000 | None | 21,218 | 11 s | 879 |
| 120,000 | 400 | None | 61,088 | 43 s | 472 |
| 120,000 | 400 | Two replicas paused for 7 s | 66,794 | 13 s | 673 |

The executors could do 4,000 a second, and 26,700 in the last row. So the rate does drop for a second or two at the quota, but it did not stay low.

**Cause.** Unknown. The simulator charges no CPU time for the client or the coordinators, so it cannot rule out the one of [K20](K20-many-open-calls.md).

**Fix and test.** None.
