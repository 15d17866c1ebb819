# scale-2, scale-3: a slow rejoin in an overload, and a second demotion without a new fault

**Found by** a model tester, in the runs of [the time profile](../time-profile-of-release-0.5.md). Both are fixed for the causes below, but an overload still adds one install. Those runs were not traced or repeated, so they may have had further causes.

## scale-2

**Symptom.** A replica that restarted in an overload at 40,000 requests/s installed ten checkpoints in a row, and rejoined after 34 s. Without the overload it took three and 9 s.

**Cause.** After an install, a replica lacks the receipts between that checkpoint and its start. At a high rate, its queries are slower than the peers discard those. So it installed every
checkpoint until one covered its start, and the stable one is about 10 s old in an overload. Each install applies all later blocks again.

**Fix.** A replica that has installed a checkpoint skips those below the height that its peers had applied when it first found them ahead. It still installs one whose blocks it lacks, any one at half of its limit on stored requests, and the latest
after 10 s without a newer one. A first timeout of 3 s left four installs, since late checkpoints become stable only about every 4 s.
Taking that height at the start of the transfer skipped a checkpoint that was sufficient, and the rejoin took 3.7 s longer.

**Tests.** `old_stable_checkpoints_cause_no_further_installs` delays checkpoint votes by 10 s. It has four installs before the replica builds a checkpoint without the fix, and allows two. Without the delay there is one, so an overload still adds one: `replica_that_restarts_while_checkpoints_are_late_installs_only_one` is the expected failure. `replica_installs_an_old_checkpoint_if_no_later_one_becomes_stable` covers the timeout.

**Cost.** If checkpoints start to need such a replica's vote while it waits, they stop for up to 10 s. The rejoin still takes the age of the stable checkpoint. The simulator does not charge for an install, so it shows no gain in time.

## scale-3

**Symptom.** A replica was demoted again for wrong results 11 s after its last lie, and 3 s after its restoration.

**Cause.** `PROOF_TTL` counts from when a replica notices a wrong receipt. So f + 1 replicas can endorse a peer while f + 1 that lag still have a proof, and report it after the restoration.

**Fix.** A restoration discards the proofs and the count of missed votes, and a wrong receipt counts only if its request was ordered after it.

**Test.** `restored_replica_is_reported_only_for_a_request_after_its_restoration` fails without the fix.

**Cost.** A replica that is restored although it still lies is demoted at its next lie, and not at once.
