# Rolling upgrades

**Problem.** Every release up to 0.5 changed the one wire version, so all replicas stopped and all clients were rebuilt together.
Revisions were compared on 144 lines of 41 files, and ten limits on sessions that affect the root were constants of the build.

## Wire versions

| Option | Verdict |
|---|---|
| Each sender encodes for its recipient's version | A broadcast is encoded once, and a queued frame outlives its connection, so it could reach a replica that has gone back |
| Everyone speaks the old version until the activation | Clients are not part of the activation, and every decoder would have to accept both |
| **The transport converts a frame when it reads or writes it** | Chosen. Other code knows one encoding. Equal versions cost one test of an empty slice |

The handshake's `u16` became a minimum and a count of newer versions, so the hello of release 0.4 reads as the range 5 to 5, and is refused by number.
Signed bytes cannot be converted, so they change only with a revision.

## Rules

A request's revision cannot select new rules any more, since old clients stay and could choose the old ones. So clients keep signing revision 4,
and a command raises the state's revision. It has the same voting rule as a logic version. Workers still execute by the request's revision:
a release that changes the engine's execution must put the revision in force into its tasks.

An old build has four ways to meet a newer revision, and stops at each: the command in a block, f + 1 heartbeats, its coordinator's directory, and the file `revision`.
The file is needed because the checkpoint store takes a manifest that it cannot decode for damage, and replaces it.

Each old rule is now a named predicate in one table for the engine and one for the margin service. The old branches themselves remain beside the new ones,
since most are one condition in a function that both need.

## Runs

`benchmarks/rolling_upgrade.py`, with four replicas and one separate worker each, 3,000 connected firms and 1,000 requests/s. Each run has 14 restarts, among them one replica's rollback.
The machine was shared and heavily overloaded, so the waits are upper bounds of little precision.

| Run | Load average on 32 cores | Drain first | Failed calls | Longest wait |
|---|---|---|---|---|
| Old clients only, an earlier commit | about 30 | no | 0 | 243 ms |
| Old and new clients | over 110 | yes | 0 | **531 ms** |
| The same, another seed | over 120 | no | 0 | 439 ms |

No reply was wrong. The second run misses the target of 500 ms, and the drain shows no gain. Waits of 150 to 350 ms accompany most restarts of a coordinator,
and the `reply` stage has most of them. An untested guess: the restarted replica executes before 3,000 clients have reconnected, so they poll.

What the runs found:

- An old backup tool cannot read a checkpoint of the new revision, and says only that no replica gave a trusted result. The runbook upgrades archivers and backups before the activation.
- The checker took the three administrative commands of a run for double executions. It now finds them in the history. In the third run it did not read the history, because repeats of keys at the end of the run hid the gaps.

**Next.** Run it on a quiet machine and with ten replicas, and test the guess. Let an old archiver stop with the message about the revision.
