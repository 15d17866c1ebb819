# K20: a client with 400,000 open calls stalled

**Found by** the [measurements at high rates](../high-request-rates.md).

**Symptom.** After two of four replicas were paused for 7 s at 45,000 requests/s, almost nothing was accepted for 6 s or more.

**Cause.** The client signed and sent its whole backlog, however little the replicas read. The original profile showed its thread saturated by signing. By reading, the calls
that had waited for the cluster's time were even signed in one step, with the time of its start. The simulator charges no time for signatures, and did not show the stall.

**Fix.** The window of [callers-6](callers-6-burst-on-the-clients-link.md). A call is signed again only when the replicas have read the earlier ones.

The original 540,727 requests were sent again, with 100,000 portfolios, at load averages of 90 to 200. The clusters' capacity was then 3,000 to 10,000 requests/s. No completed run had a violation.

| Run | Build | Seconds with under 50 acceptances, after the pause | Longest wait |
|---|---|---|---|
| Alone | Before | 16, of which 10 in a row | 134 s |
| On the same ten cores at once | Before | 18, with 10 of 13 in a row | 152 s |
| | After | 3 single ones | 141 s |
| Alone, on less busy cores | Before | 1 | 74 s |
| Beside a cluster of 30 processes | After | 16, of which 5 in a row at the pause's end, and later at most 3 | 134 s |

Release 0.3 and the fixed build also ran side by side on five cores each. Both had drained about 450,000 when they were ended at 170 s, and of the samples every 5 s, one of 0.3 had no acceptance.

One further run after the fix, on busier cores, was ended early. It drained at half the rate of the fourth row's, which ran beside it. The figures are noisy, and a quiet machine was not available.

**Test.** `backlog_is_neither_signed_nor_sent_until_a_weak_quorum_has_read_the_earlier_frames` in crates/selex-client/src/tracker/tests.rs.

**Cost.** That of callers-6.
