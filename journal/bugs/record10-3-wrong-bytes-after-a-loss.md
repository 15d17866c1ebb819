# record10-3: correct replicas were demoted for wrong bytes after a loss

**Found by** a model tester of the core, with real processes. It takes more than f faults, and no reply was wrong.

**Symptom.** Two of four workers lost their disks while stored versions were ahead of the stable checkpoint, and the coordinators restarted. Surviving replicas were demoted for wrong bytes, and logged damaged objects.

**Cause.** While a bucket has no holder, the other holders write versions ahead of any certified checkpoint. After a loss and a restart, their requests get lost outcomes, and those versions other digests.
A fetch named only the object and the version, so a worker served the old bytes, and the requester blamed it. A worker also took its own copy with the old digest for damage.

**Fix.** A worker's fetch names the digest, in the new message `RequestWithDigest` of wire version 7. A copy with another digest counts as absent. An own copy with another digest has passed the store's checks,
so it is reported as damaged only if a stable checkpoint covers its version and that is not lost. Nothing is deleted, and the requester verifies what it gets as before.

| Other option | Why not |
|---|---|
| Delete the versions of a replaced outcome | They may be the last copies of an accepted write |
| Never fetch a version with `Digest::LOST` | A node of the key index can get another digest that has bytes |
| A new field in `Request` | Converting a frame of version 6 would lengthen it, so that a full one could exceed its limit |

**Tests.** Without the fix, the scenario of `stored_outputs_of_a_replaced_outcome_count_as_neither_wrong_bytes_nor_damage` (sim) gave each survivor 12 to 20 wrong responses and 19 to 22 reports of damage. With it, there are none and 2, which are the copies
that the scenario damages. `stored_version_with_another_digest_is_reported_and_fetched` used a version after the stable checkpoint. Its replacement checks a version on each side.
With real processes, the tester's script had no demotion and no report of damage in three attempts. A minute of load with replicas that switched between 0.5 and this build had no rejected fetch message and no violation.

**Cost.** 32 bytes per fetch. A replica whose own execution was wrong is now blamed only for its receipts, and no longer also for its bytes.

**What remains.** A link of wire version 6 has no digests. `no_replica_is_blamed_for_the_outputs_of_a_replaced_outcome_while_one_has_wire_version_6` is the expected failure.
If either holder of the old outputs has such links, each of the two counts 11 to 18 wrong responses of the other, with four seeds. The test shows that blame and not the demotion: each replica has only one accuser there.

By reading, a worker that keeps an old output only as an outdated copy logs it as damaged if it loads it after the stable checkpoint, which demotes nobody.
