# K41: a forced abort undid an accepted result within f faults

**Found by** a model review, and listed in the manual as a limit. [K17](K17-hang-while-a-replica-is-down.md) can require the command.

**Symptom.** f liars and one correct replica answered a write, which stalled on the others. `selex abort --force` aborted it, although that replica was reachable and had the result.

**Cause.** The option relaxed two conditions at once: a voter may have forgotten a result, and any 2f + 1 voters suffice. Its cases need only the first, since the plain command already excludes unreachable replicas.

**Fix.** From revision 5 on, a forced abort needs the votes of all replicas that are not excluded. The command orders the exclusion first. A replica with a result, or with its fingerprint, does not vote.
So each of the f + 1 replicas that answered must lie, be excluded, or have restarted without a fingerprint.

| Other option | Why not |
|---|---|
| Remove `--force` | A request that exhausts the memory kills its executors before they list it. The cluster would stay down until the service is rebuilt |
| Give the request `OutcomeLost` | Each real deadlock would lose its objects, and the restore would deadlock too |

**Tests.** `forced_abort_spares_a_result_that_one_correct_replica_has` (sim) and `forced_abort_spares_a_request_whose_fingerprint_one_replica_has` (real processes) fail with the old rule.
`hang_while_a_replica_is_down_is_reported_until_an_administrator_aborts_it` checks both revisions.

**Cost.** A forced abort is two ordered commands. A faulty replica that answers status queries and does not vote blocks it until the administrator stops that replica.

**What remains.** After a power loss of all replicas before they have stored a fingerprint, and a stall of all, `--force` still undoes the result. Their disks are then the same as after a deadlock.
The command also stays in force until the request has an outcome.
