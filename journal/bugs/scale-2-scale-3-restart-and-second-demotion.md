# scale-2, scale-3: a slow rejoin in an overload, and a second demotion without a new fault

**Found by** a model tester, in the runs of [the time profile](../time-profile-of-release-0.5.md). Those runs were not traced or repeated, so they may have had further causes.

## scale-2

**Symptom.** A replica that restarted in an overload at 40,000 requests/s installed ten checkpoints in a row, and rejoined after 34 s. Without the overload it took three and 9 s.

**Open.**

## scale-3

**Symptom.** A replica was demoted again for wrong results 11 s after its last lie, and 3 s after its restoration.

**Cause.** `PROOF_TTL` counts from when a replica notices a wrong receipt. So f + 1 replicas can endorse a peer while f + 1 that lag still have a proof, and report it after the restoration.

**Fix.** A restoration discards the proofs and the count of missed votes, and a wrong receipt counts only if its request was ordered after it.

**Test.** `restored_replica_is_reported_only_for_a_request_after_its_restoration` fails without the fix.

**Cost.** A replica that is restored although it still lies is demoted at its next lie, and not at once.
