# fixes4-4: after a loss of objects, a restart replaces archived history

**Found by** a model tester of operations, in 4 of 4 runs. Release 0.5 has it too. It takes more than f faults. **The archive and the restore are fixed. The second history is open.**

**Steps,** with four replicas, one worker each, no standby, a backup and a running archiver:

1. Make deposits, and kill the workers of replicas 0 and 1 at once. The next checkpoint is certified and archived, but lacks holders, so it is not stable.
2. Erase both workers' disks. Restart all four coordinators, and then the workers. Restarting two coordinators does not show it.
3. Make further deposits.

**Symptom.** The archiver exited at each start with "the cluster has another history". A restore with the archive had to drop all 51 later deposits.

**Cause,** confirmed in the simulator. Restarted coordinators execute the requests after the stable checkpoint again. Those with a lost input become `OutcomeLost`, although a checkpoint has certified their records.
So a second history is certified for the same sequence numbers. The archiver required that each file continues its last one.

**Fix** (`archive/superseding.rs`). Both histories have the same requests, and a restore executes a request with `OutcomeLost` again. So the second history restores everything, and the archiver changes to it:

1. It follows the certified running hash backwards to the base of one of its files, and downloads the records from there.
2. It compares them with the archived ones. Each request must be equal. So must its result, unless the new one only states a loss and a restore gives it the same effect.
3. It renames the diverged files to `*.superseded`, the last one first, and publishes the new file. A crash in between leaves a shorter archive without a gap.

An archiver that was *behind* stalled for another reason. A replica stores a checkpoint for it after each 32 MiB of records, and kept offering one of the first history, for which no replica has records.
Now a replica forgets such a checkpoint when it reads it, if its verified records have another running hash there, and offers the next one. Within f faults, that never happens.

Ordering, execution, messages and file formats are unchanged. So neither change needs a revision, or can make replicas diverge.

**Tests.** `superseding.rs` in `selex-operations` has both the continuation, with each faulty behavior, and five refusals. With real processes, the steps above passed in 9 of 9 runs, and so did the control.
Eight of them also started the restored cluster, where all 60 portfolios had every accepted deposit.
`periodic_checkpoints_of_a_superseded_history_are_not_offered` tests the replica. With real processes, a stopped archiver and over 40 MB of records after step 1, the archiver stalled in 1 of 1 runs without that change. With it, 2 of 2 restores were complete.

**Cost.** The archive lists `OutcomeLost` for those requests, and only the superseded files have their replies. A copy of the archive must rename the same files. The diverged records are downloaded twice.

## Open

- The cluster still certifies a second history. `certified_checkpoint_keeps_its_outcomes_after_an_object_loss_and_a_restart` shows it, with each of 200 seeds.
- By reading: an epoch's first checkpoint is kept for good, also if it is of the first history, so an archiver that is behind it stalls. Proofs read the stored checkpoints too, and are untested in this case.
- The archiver still exits if the second history replaces a result in another way, or if its oldest file has diverged.
- The tester saw correct replicas demoted for `wrong object bytes` in 3 of 4 runs. It did not recur in the runs above. By reading, a fetch names a version and usually no digest, so a worker that has the first history's bytes of that version would count as a liar. That is not confirmed.

## Other designs

| Design | Why not |
|---|---|
| Archive only stable checkpoints | It loses the deposits of step 1 |
| Let a file continue across a changed record | One running hash would no longer link the files, and no earlier release could read the archive |
| Take the outcomes up to the certified checkpoint from the stored history | Not attempted, and recommended, since it removes all of the open points. A replica does not store its latest certificate, so after a restart nothing authenticates those records |

The last design needs a revision. A loss vote would state the checksum of the stored record, as `LossEvidence::Certified` does for a key index. With f + 1 equal ones, a block would keep that outcome, and its written versions would then be listed as lost.
