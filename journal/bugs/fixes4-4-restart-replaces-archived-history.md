# fixes4-4: after a loss of objects, a restart replaces archived history

**Found by** a model tester of operations, in 4 of 4 runs. Release 0.5 has it too. It takes more than f faults.

**Steps,** with four replicas, one worker each, no standby, a backup and a running archiver:

1. Make deposits, and kill the workers of replicas 0 and 1 at once. The next checkpoint is certified and archived, but lacks holders, so it is not stable.
2. Erase both workers' disks. Restart all four coordinators, and then the workers. Restarting two coordinators does not show it.
3. Make further deposits.

**Symptom.** The archiver exited at each start with "the cluster has another history". A restore with the archive had to drop all 51 later deposits.

**Cause,** confirmed in the simulator. Restarted coordinators execute the requests after the stable checkpoint again. Those with a lost input become `OutcomeLost`, although a checkpoint has certified their records.
So a second history is certified for the same sequence numbers. The archiver required that each file continues its last one.

**Fix** (`tracker/recorded_outcomes.rs`). Before a replica votes on an earlier request with a lost input, it reads the records that its own disk has after the stable checkpoint. If the request is among them, it trusts that outcome again and sends its receipt.

1. A replica votes for a checkpoint only once the records are synced. So f + 1 correct replicas have each certified record, and state `Answered`.
2. A decision on a lost input needs the votes of all replicas, and fewer than f + 1 with `Answered`. So no block replaces the outcome, and those replicas' receipts certify it. The checkpoint has the same root.
3. A replica stores only outcomes that it trusts. It uses a record only if the running hash links it to its stable checkpoint, its request, time and inputs are the same, and no block has replaced it or an earlier record.
   It first applies all earlier blocks, and waits for the end of any promise. So it is in a state that it could have had without the restart, for which the rules already exist.

No rule of the order has changed, so this needs no revision. Within f faults no input is lost, and nothing is read.

**Tests.** `recorded_outcomes.rs` (sim), under revisions 4 and 5, and `feed_and_archive_keep_a_certified_deposit_after_the_loss_of_its_portfolio_and_a_restart` with real processes.
All fail without the fix, except the one in which only some replicas have the records. The two random scenarios passed 500 further seeds each.
The oracle now also counts an object as derived from a lost one if its request was modeled before the loss. It already did so for later requests.

**Cost.** One read of the unstable records for each stable checkpoint that passes meanwhile. If at most f replicas have a record, a block replaces its outcome, and those replicas restart.

## The earlier fix, in the archiver

It remains for clusters of release 0.5, and for a loss of the records too (`archive/superseding.rs`). Both histories have the same requests, and a restore executes a request with `OutcomeLost` again. So the second history restores everything, and the archiver changes to it:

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

## What remains

A record is not used for a request that a block has already decided. A second loss, or a return, can still change such an outcome: see [K70](K70-returned-key-index.md).
After any second history, an archiver stalls behind an epoch's first checkpoint of the first one, and exits if its oldest file has diverged. Both are by reading.

The tester saw correct replicas demoted for `wrong object bytes` in 3 of 4 runs. By reading, a worker with the first history's bytes of a version counted as a liar. That is not confirmed.

## Other designs

| Design | Why not |
|---|---|
| Archive only stable checkpoints | It loses the deposits of step 1 |
| Let a file continue across a changed record | One running hash would no longer link the files, and no earlier release could read the archive |
| Loss votes state the checksum of the stored record, and a block keeps it with f + 1 equal ones | It needs a revision, a new kind of vote and a transfer of the outcome. Receipts already do that |
| Store each certificate | An archiver can have it before any correct replica's disk does |
| Trust all stored records at every start | A changed logic would no longer be detected, and every start would read them |
