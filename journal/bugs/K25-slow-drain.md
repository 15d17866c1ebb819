# K25: short requests recovered slowly after a fault

**Found by** one run of `many_objects`, which [stayed at a twentieth of its rate](../high-request-rates.md) for 40 s after its fault.

**Not reproduced** as it first ran. The unchanged workload ran with ten replicas on an otherwise idle machine of 32 cores, three times each on release 0.3 and on ae77b5c, with seed 9201.
All six runs accepted all 1,201,020 requests, and at least 18,000 in each second after the pause. The longest waits were 172, 350 and 371 ms on the release, and 218, 329 and 136 ms on ae77b5c.

One run on f913109 had the same rate, phases and pause, but four replicas
and 200,000 portfolios on ten cores of a machine with a load average over 100. It was overloaded from the start, and accepted about 3,000 of 20,000 requests per second.
With over 550,000 calls open, the samples fell to 500 to 1,900 per second, before and after the pause ended, and some to 0. The backlog then fell steadily, from over a million
to 173,037 in 290 s, when the run timed out. No reply was wrong.

**Cause.** Not established. It is no hang, and the backlog did not grow once the load had ended. The pattern is that of [K20](K20-many-open-calls.md), in which the
client signs new attempts for its whole backlog.

**Fix and test.** None. The overloaded run preceded the client's limit on the bytes on their way to the replicas.

## On 2a8881aa, which closed it

Four replicas with 200,000 portfolios ran `many_objects` with their data in memory, at load averages of 130 to 300 on 32 cores. Each row is one run. Rates and CPU times are per 5 s, without the first 5 s.

| Offered | Connections | Accepted per second before the pause, during it, and after it | CPU time of all replicas per request, after the pause | Result |
|---|---|---|---|---|
| 4,000/s for 90 s, about the capacity | Shared | 3,700 to 4,100; 3,900 to 4,500; 3,900 to 4,200 | 560 to 670 µs, against 530 before | 358,609 replies checked, no violation |
| 20,000/s for 30 s | Shared | 10,800; 5,800 to 12,000; 7,000 to 9,700 | 460 to 515 µs, against 380 before | A backlog of 307,603 drained in 36 s. 600,041 replies checked, no violation |
| 20,000/s for 30 s | 3,000 clients | 1,900; 2,000 to 3,000; 500 to 3,000 | 600 to 2,100 µs, against 1,050 before | Ended after 125 s, unchecked |

No run fell to a twentieth of its earlier rate, so the observation is no longer listed. The third run was slow from its start, as was an earlier one on ten shared cores. Its generator's eight threads got a tenth of a core each,
and spent 300 to 1,800 µs per accepted request, against 30 to 160 with shared connections. Their profile was flat, and dominated by socket calls. That is the condition of [K18](K18-client-at-its-reply-quota.md), and not an effect of the fault.
