# Refusing data with an abort of an earlier release

**Problem.** Releases 0.2 and 0.3 aborted a request outside the order, so only crash logs show it. If no stable checkpoint covered the request at the upgrade, replicas without the record executed it
([archives-2](bugs/archives-2-upgrade-applied-an-aborted-request.md), [retirement-2](bugs/retirement-2-automatic-abort-across-the-upgrade.md)). A delay of 10 s, a task mode that reproduced the abort, and votes from old crash records
narrowed the case, and each had caused a bug of its own.

**Choice.** The earlier release finishes its own aborts. `selex migrate`, `selex up` and a start refuse the data until it has, and the three mechanisms are deleted.

| Option | Why or why not |
|---|---|
| Refuse every crash log that is not empty | The log is never pruned, so one old crash would stop an upgrade. Used only for a worker without its coordinator's data |
| Compare the file's modification time with the checkpoint's block time | A guess from two clocks |
| Stop the worker when it gets such a task | Exact, but the stores are upgraded by then, so the earlier release refuses them |
| Derive the tasks of the stored blocks after the checkpoint, and look them up in the crash logs | Chosen. It is exact, executes nothing, and runs only if a crash log has entries and the checkpoint precedes revision 3 |

The same check refuses votes of release 0.4 on a lost input after the checkpoint, so the code needs [only the new rules](lost-inputs-without-guesses.md). `abort-votes` has version 2, which shows that the blocks' votes are this release's.

**Cost.** If the earlier release cannot take a checkpoint, as in [archives-1](bugs/archives-1-upgrade-aborted-an-accepted-request.md), the operator must find out that the request was not aborted, and remove the crash logs.

**A wrong guess.** A rejection for a lost object by release 0.3 left no vote, so it first went unchecked and became `OutcomeLost`. On real processes, a restore then applied a deposit that its caller had seen rejected.
That release gives such a rejection a special fingerprint, so the check refuses those too.

**What remains.** Release 0.2 has the same case, but its fingerprint also covers the digests of the written objects, which the stored blocks do not give. Fingerprints are not synced, so a power loss can hide a rejection of release 0.3.
