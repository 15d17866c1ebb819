# rollback-1: a replica that was rolled back with its memory was healthy without its copies

**Found by** a model tester, as a lead from reading the fix of [K15](K15-lost-copies-of-a-substitute.md), and then reproduced on real processes.

**Symptom.** Replica 2 of four was paused, and a second process ran on a copy of its disk. With replica 3 paused too, 100 deposits were accepted. The second process was killed and the first resumed, which is
what a virtual machine's snapshot with memory does. Status showed it as healthy. Replica 0 then lost its disk, and 6 portfolios were gone. The control, which kept the second process, lost none.

**Cause.** Only a start, a change of workers or damage began a recovery. The resumed process had none of these, and did not know of its claims as a substitute.

**Fix.** Such a process cannot continue a connection that was used after the snapshot. A replica now begins a recovery once f + 1 peers have connections that f + 1 older ones have not outlasted, by the echoes
of its heartbeats (`monitor/continuity.rs`). Each connection brings a seed from the operating system, so that the nonce differs from those of the undone period. No message changed.
[resumption-2](resumption-2-rollback-with-few-connections.md) covers fewer connections.

| Other option | Why not |
|---|---|
| Detect an echo from the future | The clock of a paused process does not go back, and the next heartbeat overwrites the echo |
| Peers return the replica's last signed vote | A quick catch-up votes past it first |
| Recover after every state sync | It misses a short rollback, and a replica on a slow link would never be healthy |

**Tests.** `replica_that_is_rolled_back_with_its_memory_is_healthy_only_once_another_may_be_wiped`, `new_connections_restart_the_recovery_despite_buffered_and_false_echoes` and
`each_rollback_to_one_snapshot_has_a_new_nonce` failed without the rule. The case above lost nothing in two runs.

**Cost.** A replica is also `repairing` for two checkpoints after a pause or partition that ends its connections, and can be after more than f peers have restarted at once.
Like a crash, a rollback shows only once peers have missed its heartbeats or have reconnected.
