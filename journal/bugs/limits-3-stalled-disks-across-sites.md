# limits-3: hanging disks in one site stopped checkpoints, and then all clients

**Found by** a model tester of the system's limits.

**Symptom.** Ten replicas in four sites, 40 ms apart, at 80% load. The object stores' syncs hung on three replicas, which went on voting. No checkpoint became stable, admission fell to 1% and then to nothing, and status showed no fault.

**Cause.** Substitutes' fetches used the budget for background work, which [took distance for queueing](limits-1-K69-refill-across-sites.md) and allowed two fetches per round trip.
Status judged a replica's claims only once two further checkpoints were stable. A replica that withheld its claims could also declare itself faulty for no bucket.

**Fix.**

- The budget measures each source's round trip.
- A standby that has its outdated copies substitutes in the maintainer's lane, as it already did after a demotion. It fetches only changed pages, in proportion to the requests, so busy cores no longer throttle it.
- That lane's limit of 512 fetches was 1,700 per second at 300 ms. Beyond it, the lane now has a budget of its own.
- `ClaimMonitor` lists the peers whose votes have lacked their own buckets for 10 s. With f + 1 such reports, status names the replica in its row and its headline. Nobody is demoted.

**Not chosen.** Treating an overdue replica as demoted for placement would keep checkpoints 1 s old, but all standbys would then write everything whenever all disks are slow.

**Tests.** In `sites.rs` (sim): `checkpoints_continue_while_the_disks_of_a_site_hang`, `checkpoints_continue_without_standbys_while_the_disks_of_a_site_hang`, `checkpoints_continue_while_a_distant_site_never_claims`
and `replica_is_no_overdue_writer_after_its_return_or_once_its_claims_resume`.

| Development build, 1,000 keyed requests/s, 32 shared cores | Target | Measured | Load average |
|---|---|---|---|
| The tester's script, 40 ms | The full rate; checkpoints under 30 s old | 981 to 1,019/s; 12 to 18 s of requests after the stable checkpoint. Release 0.5 fell to 36/s | 45 to 95 |
| Its control, without distance | The same | 950 to 1,027/s for 80 s. Then 403 to 890/s, as the load average rose, with no older checkpoints | 86 to 108 |
| The script at 300 ms | The same | 654 to 891/s; 14 to 20 s. Without the fault, that cluster was overloaded too, at 756 to 1,136/s | 51 to 88 |

**Cost.** A standby's substitution can delay its own claims, and its fetched versions enter the cache. A maintainer's fetch has one more lookup in a small map. The status has a new field in wire version 7.
A replica with overdue writes on one of several workers counts as faulty for all buckets.
