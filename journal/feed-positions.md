# Positions of the change feed

## Problem

An outside check found three faults. A firm that resumed after a restore skipped changes without an error, since the new cluster reuses the
numbers of the requests that it lacks. A firm without changes for longer than the retention could not resume from its last line. A suspended
firm followed its own liquidation.

## Options

None of these is a question of speed, so nothing was timed.

| For restores | Verdict |
|---|---|
| A restored cluster skips a large range of numbers | Protects old programs too. But no range is known to be unused after two restores of one backup, and the manual promises that numbers continue |
| A restored cluster refuses plain numbers | Breaks every program that polls with `next_sequence`, during a disaster recovery |
| A separate `cluster` parameter | Easy to omit, or to fill in from the new `cluster.toml` |
| One token, `SEQUENCE@CLUSTER` | Chosen. The client compares it with the cluster that its connections authenticate, so the replicas need no change |

Plain numbers keep working. One is refused if 2f + 1 ready replicas have not applied the request before it, which covers a firm that
resumes soon after a restore. The certified sequence cannot decide this: a caller may pass the number of a reply that no checkpoint covers yet.

| For idle feeds | Verdict |
|---|---|
| The command writes a position file | It would run ahead of a reader that has not drained the pipe, and a crash would then skip changes |
| Always print position lines | Breaks readers that expect `change` in each line |
| Print them with `--from-position`, and add `watch_batches` to Python | Chosen. HTTP and Rust already returned empty batches |

Roles belong to the service, so the replica asks `Service::authorize_watch`. A query may wait for a disk read, so its response ends at the
request as of which it was authorized.

## Signals

`watch` blocked in `write`, on the thread that polls for signals. With a writer thread, a write could complete after the exit position was
printed. Non-blocking mode would affect other processes that share the descriptor. So it polls for space, and then writes one line.
