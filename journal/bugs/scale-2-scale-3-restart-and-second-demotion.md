# scale-2, scale-3: a slow rejoin in an overload, and a second demotion without a new fault

**Found by** a model tester, in the runs of [the time profile](../time-profile-of-release-0.5.md). Open, without an attempt or a test.

**scale-2.** A replica that restarted in an overload at 40,000 requests/s installed ten checkpoints in a row, and rejoined after 34 s. Without the overload it took three and 9 s.

**scale-3.** A replica was demoted again for wrong results 11 s after its last lie, and 3 s after its restoration. By reading, `PROOF_TTL` counts from when a replica notices a wrong receipt, so one that lags reports it after the restoration.
