# K64: the independent check reported a trade as ordered 0.3 s after its deadline

**Found by** `inject_random_faults` with seed 21, before release 0.5. Commit 92a7890e changed the bound on an inferred cause, and a model that reviewed the known bugs listed that.

**Cause.** The recorder's bound was wrong. It sends some calls with a timeout of 30 s, and means to cancel them after, say, 0.3 s. If a killed gateway ended such a call first,
it took the 0.3 s for the call's timeout, which the gateway had never received. The [promise](../../docs/clients.md#outcomes) for that call is an expiry within 1 s of its end.

**Evidence.** On 71be9ed2, four replicas were paused, the gateway got calls of both kinds and was killed, and the replicas resumed. Times are in seconds from the calls' start.

| Kill | Resume | Ordered with a timeout of 0.3 s | Ordered with a timeout of 30 s | Earlier bound, with the tolerance |
|---|---|---|---|---|
| 0.1 | 0.15 | 10 of 15, by 0.16 | 15 of 15, by 0.25 | 0.65 |
| 0.1 | 0.5 | 0 of 15 | 15 of 15, by 0.53 | 0.65 |
| 0.1 | 0.8 | 0 of 15 | 15 of 15, by **0.85** | 0.65 |
| 0.1 | 0.95 | 0 of 15 | 15 of 15, by **0.99** | 0.65 |
| 0.28 | 0.9 | 0 of 15 | 15 of 15, by **0.93** | 0.83 |
| 0.54 | 0.9 | 0 of 15 | 10 of 15, by 0.92 | 1.09 |
| 0.1 or 0.8 | 1.2 to 2.2 | 0 of 60 | 0 of 60 | |

The bold rows reproduce the report, and only with calls of 30 s. No call was ordered after its own timeout, or later than 1 s after the kill.
The original record is gone and did not state the kind of call, so that one trade stays attributed by inference.

**Fix.** The bound stays, since it is the documented one. It applies only to calls of 30 s, and all others are still held to their own timeout.
Each abandoned call now records `timeout_s`, so a violation names its kind.

**Test.** `test_effect_after_the_deadline_is_rejected`, and every run of the recorder.
