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

**Not reproduced** on real processes either. `verification/faults.toml` ran with short requests at 2,000/s, 80% of them on one portfolio, at load averages of 90 to 200 (one run each).
Those clusters accepted at most about 700/s before any fault.

| Build | Open calls at the end of the traffic | Then |
|---|---|---|
| Release 0.3, embedded workers, five cores | 142,000 | Drained at 600/s. 761 were open at the run's limit, 235 s later |
| With the window of [callers-6](callers-6-burst-on-the-clients-link.md), on five other cores | 152,000 | Drained at 500/s. 35,000 were open at that limit |
| `f913109`, two workers per replica | 169,000 | Under 100/s for 15 s after the last outage, then 420/s. Ended after 155 s |

These rates are of all clients, and the runs did not record whether one reached its quota. None was ended late enough for its replies to be checked.

**Cause.** Unknown. The slow start may have been the stall of [K20](K20-many-open-calls.md), which is fixed, or only a lack of CPU time.

**Fix and test.** None.
