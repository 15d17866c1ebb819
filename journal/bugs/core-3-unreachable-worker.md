# core-3: a worker that no peer could reach was healthy

**Found by** a model tester of the core.

**Symptom.** A worker was added with a wrong fetch address, and status showed no fault. After one tolerated wipe, requests and checkpoints stopped.

**Cause.** Health covered only a replica's disks. The worker could dial out, so it fetched its buckets, and its sibling deleted the reachable copies.

**Fix.** A worker reports whether f + 1 other replicas are connected to it. Until then its replica is `repairing`, names it in the status, and releases no bucket. Workers
dial lost links again each second, so an idle cluster has those connections too.

**Test.** `replica_is_not_healthy_while_its_peers_cannot_reach_a_worker` (cli).

**Cost.** A replica that is down, or announces false addresses, makes each worker dial up to four of them per second.
