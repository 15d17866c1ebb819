# fixes4-4: after a loss of objects, a restart replaces archived history

**Found by** a model tester of operations, in 4 of 4 runs. Release 0.5 has it too. **Open.** It takes more than f faults, and has no test yet.

**Steps,** with four replicas, one worker each, no standby, a backup and a running archiver:

1. Make deposits, and kill the workers of replicas 0 and 1 at once. The next checkpoint is certified and archived, but lacks holders, so it is not stable.
2. Erase both workers' disks. Restart all four coordinators, and then the workers. Restarting two coordinators does not show it.
3. Make further deposits.

**Symptom.** The archiver exits at each start with "the cluster has another history". A restore with the archive must drop all 51 later deposits, which breaks "no record is lost".
In 3 of 4 runs, correct replicas were also demoted for `wrong object bytes`, whose cause is not traced.

**Cause,** by reading. Restarted coordinators execute the requests after the stable checkpoint again. Those with a lost input become `OutcomeLost`, although their records are certified and stored. So a second history is certified for the same sequence numbers.

**Fixes to try.** Take the outcomes up to the certified checkpoint from the stored history, or let the archive continue across a record that became `OutcomeLost`. Archiving only stable checkpoints would lose the deposits of step 1. None has been attempted.
