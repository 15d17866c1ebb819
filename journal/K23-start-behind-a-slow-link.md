# K23: a replica behind 32 KB/s does not become ready

**Found by** the [measurements on slow links](slow-links.md).

**Symptom.** With an empty disk, or with 32 KB/s for all links together, a restarted replica was not ready within 40 s.

**Reproduction.** In the simulator, with the real agreement, one of four idle replicas had one limit for all its links in each direction (one run each):

| KB/s | Wiped, and started 15 s later | Never stopped |
|---|---|---|
| 32 | Not ready in 120 s, nor with its disk intact | Not ready from 6 s on |
| 48 | Not ready in 120 s | Ready for all 120 s |
| 64 | Ready after 41 s | Ready for all 120 s |
| 128 | Ready after 2 s | Not run |

**Cause,** inferred from that table. An idle cluster's own traffic exceeds 32 KB/s, so the replica falls behind even without a restart. Catching up gets only
the rest of the link. The bytes were not counted by message type. Simulated links have no priorities and no limit on their queues, so real thresholds may differ.
A limit of 32 KB/s for each connection was not run.

**Fix.** None.

**Test.** `wiped_replica_becomes_ready_behind_a_very_slow_link` (sim), expected to fail.
