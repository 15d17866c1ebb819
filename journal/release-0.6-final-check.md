# The final check of release 0.6

The product's code is that of `a51d86ba`. All runs used one 32-core machine, mostly with their data in memory, so they hardly tested slow disks. No run lost or contradicted an accepted result.

| Check | Result |
|---|---|
| [The full check](../verification/README.md#the-full-check), with seed 601 | All 71 runs, with 1,057,944 requests. That with `--hot-share` first [could not import its book](bugs/record12-2-hot-table-is-refused.md) |
| 20,000 new simulated seeds, from 7100000, and 1,000 of them with the real agreement, from 7200000 | **Four failed,** on [the clients' messages after a recovery](bugs/seeds-1-further-client-messages-after-a-recovery.md). The others had 22 million requests |
| The model testers' reproductions of earlier bugs | 252 of 256 cases. Three show documented limits, and one can no longer reach its trigger |
| A model tester's record against the promises | 165,309 calls in 17 runs, without a violation. It left 22 promises unchecked, and checked 35 in part. It found [record12-3](bugs/record12-3-forbidden-requests-per-replica.md) and [record12-4](bugs/record12-4-damaged-checkpoint-of-a-backup.md) |
| Ten replicas of release 0.5 upgraded under load, with a rollback, beside its gateway and Python client | None of 35,630 calls failed, and the longest waited 159 ms. Its data, backups, archives, exports and proofs opened |
| Random and concurrent runbooks on four replicas, with a dataset of 2 GiB | 63,102 calls, 40 erased disks and 23 pauses or crashes. The state, the archive and a restore matched. The longest wait was 7.3 s |
| The README on a fresh clone, and an install from a git URL | Both ran the quick start |
| [The timing](cost-of-the-fixes-of-0.6.md#the-release) | It ran at `9b558060`, which differs in the archiver and in one check of the import |

53 files of the reproductions were adapted to documented changes, such as gateway tokens, and a second model read the reasons. Three are weaker: one on a timer leak subtracts the other replicas' growth,
one on the reply quota stops at that quota, and one on keys of release 0.1 accepts an unknown outcome. Their patched builds were of `71be9ed2`, and most controls did not run.

A rehearsal of the full check on 1.5 to 2 cores showed [check-1](bugs/check-1-recovery-on-starved-cores.md) again in two runs. No fix of that was tried.
