# K6: healthy without an epoch's certificate, beyond f faults (open)

**Found by** a model tester of the known issues.

**Symptom.** Three of four replicas lost their certificates at once while the fourth was paused. After 10 s for each epoch, they were healthy without them.

**Cause.** A replica concludes that an epoch has no certificate once 2f + 1 replicas lack it. An epoch that a forced replacement ends early really has none.

**Not fixed.** The replicas that answer see the same in both cases.

| Option | Why not |
|---|---|
| Wait for all replicas | After an epoch without a certificate, one silent replica would keep every restarted one unhealthy, and so prevent its own replacement. `three_peers_that_claim_absent_items_cannot_prevent_completion` forbids that |
| Record in the replicated state which epochs have one | Certification is outside the order, so a block would have to carry the certificate. That is a new rule of the order for a case beyond f faults, and was not built |

A replica now logs the conclusion. It fetches the certificate if the holder returns.

**Tests.** `history_is_incomplete_while_only_a_silent_peer_has_a_certificate` is expected to fail. `peer_with_an_unverifiable_certificate_counts_as_lacking_it`
covers the holder's return, and the rule for a certificate that cannot be verified.
