# K20: a client with 400,000 open calls stalls

**Found by** the [measurements at high rates](high-request-rates.md).

**Symptom.** After two of four replicas were paused for 7 s at 45,000 requests/s, almost nothing was accepted for 6 s or more.

**Not reproduced** in the simulator (one run, with the model agreement). One tracker with 64 identities opened 400,000 writes without a timeout during such a pause.
All were answered within 16 s of its end. No whole second had fewer than 19,000 answers, and the executors could do 26,700.

**Cause.** The original profile showed the client's thread saturated by signing new attempts. The simulator charges no time for that. So this run found no second cause, and does not show
that the bug is gone.

**Fix and test.** None. A test needs real processes and a quiet machine.
