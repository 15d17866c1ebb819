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
