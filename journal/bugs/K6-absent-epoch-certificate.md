# K6: healthy without an epoch's certificate, beyond f faults

**Found by** a model tester of the known issues.

**Symptom.** Three of four replicas lost their certificates at once while the fourth was paused. After 10 s for each epoch, they were healthy without them.

**Cause.** A replica concluded that an epoch has no certificate once 2f + 1 replicas lacked it. An epoch that a forced replacement ends early really has none, and the answers were the same in both cases.

**Fix.** A replica stores how many certificates it had when it last lacked none, and tells its peers whether it still has that many. The conclusion now needs f + 1 such replicas among
the 2f + 1, or else all replicas. Within f faults 2f + 1 replicas have kept theirs, so liars still cannot prevent it.

| Other option | Why not |
|---|---|
| Always wait for all replicas | After an epoch without a certificate, one silent replica would keep every restarted one unhealthy |
| Record in the replicated state which epochs have one | Certification is outside the order, so a block would have to carry the certificate |

**Tests.** `history_is_incomplete_while_only_a_silent_peer_has_a_certificate`, whose peers now state their loss, `absence_of_a_certificate_needs_four_replicas_that_have_kept_theirs`, and `replica_knows_across_a_restart_whether_it_has_kept_its_certificates`.

**Cost.** A new kind of frame in the history store, and a field in the inventory. After 2f + 1 losses, replicas stay `repairing` until the silent one answers or is replaced with `--force`.
Disks that are all rolled back to before the epoch, with the stored count, show no loss.
