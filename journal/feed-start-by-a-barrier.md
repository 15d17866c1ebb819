# A feed starts at a barrier

## Problem

A feed without a position started at the time of its call. The client read each replica's block clock, subtracted its own wait, and asked for the position at that time. It then took
a median. Five fixes in a row added special cases for restarts, clock steps and backdated blocks, and model testers still found these:

| Case | Effect |
|---|---|
| No fault | The position was that of the last checkpoint, so a feed repeated a deposit that was accepted just before it |
| [record8-1](bugs/record8-1-feed-reports-changes-before-a-stop.md) | A feed that began during a stop reported the last changes from before it |
| [starts-3](bugs/starts-3-feed-after-a-clock-step.md), [integrators-1](bugs/integrators-1-feed-that-begins-during-an-outage.md) | Clock steps or a suspended machine made a feed start late |
| [starts-2](bugs/starts-2-idle-feed-fails-after-restarts.md), [record8-2](bugs/record8-2-feed-start-with-an-expired-history.md) | Restarts or an expired history erased the position |
| A flood | The query could scan 4,096 index entries, and had no rate limit |

The cause is the promise itself. A client that reaches no replica has no place in the order, and clocks can only estimate one.

## Options

None is a question of speed, so nothing was timed.

| Option | Verdict |
|---|---|
| Ask for the replicas' latest sequence numbers | f + 1 of them can be outdated, and a liar can pull any quantile one way |
| Order a read of the service | A service need not have a read that every watcher may send |
| Order the `update_client` without fields that `backup` used | Only administrators may send it |
| `Command::Barrier`, which any client may send | Chosen. It gets a sequence number and nothing else. `backup`, `export` and `client list` use it too |

The barrier's outcome does not depend on `Service::authorize_watch`, since builds may differ in that without a new logic version. The client learns of a refusal from a query for
changes, which it sends at the same time. Admission uses that method only to give a refused client the low rate of forbidden requests. Otherwise a barrier counts like a read.

## Cost

- A feed starts at some point during the opening call, not at its beginning. A program that opens one during an outage must wait for the call before it reads the state. Python's
  blocking iterators therefore open the feed before they return. An asynchronous iterator cannot, so there is `fetch_position`.
- Each opening adds a record to the history, and fails while the cluster orders nothing.

## Sequence numbers without a cluster

Replicas accepted such a position unless they knew of a restore, which [an earlier release may have left no trace of](bugs/callers-5-feed-after-earlier-restore.md). They now accept it only if
they know that their history began at request 1, and store that fact before they release the record. That entry rejected a refusal because it affects ordinary upgrades. It does, if the
first record is gone, but the error names the position to pass, and a skipped change is worse. Refusing numbers in all clusters would have broken programs that cannot be affected.

A restored cluster also refuses the number right after its restore, which it used to accept: its source may itself have been restored at an earlier request.
The client now needs 2f + 1 refusals, since a wiped replica refuses until f + 1 peers have told it the origin.
