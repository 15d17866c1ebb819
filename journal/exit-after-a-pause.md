# A replica's exit after a pause

A paused replica once [exited with status 1](one-machine-figures.md) on an overloaded machine. Only the last frames of a backtrace were kept.

## The search

The first guess was a returned error. But only the panic hook prints a backtrace, and a critical task's panic also gives status 1. The frames ended in the
main thread, which in that layout runs both halves and agreement.

| What ends a running replica with status 1 | Can a pause cause it? |
|---|---|
| An I/O error or a full disk, in a store or the agreement log | No |
| An outcome that contradicts f + 1 others or a fingerprint; a final block that does not extend the chain | Only with a wrong result or order |
| A block, a logic version or a peer's checkpoint that this build cannot read; an invalid membership; a replaced key | No |
| A panic in either half, a job, agreement or the embedded worker | Yes |

The next guesses were races of the state sync: a subscription or a worker's event for a dropped log, a job that finishes after an installation, a pruned block. Reading those paths found no defect.

The earlier attempts to reproduce it had one pause per run. Ten replicas on 16 cores, with `many_objects` at 200,000 portfolios and 12,000 requests/s, and three replicas
paused repeatedly for 1.5 to 8 s, lost two of those three within 30 s. A run at 8,000 requests/s lost none. Neither did four replicas in deep overload.

## The cause

Both panicked with `overflow when adding durations`, in the average of a peer's lag that decides whether it should lead. A header older than the 64 views of the history counted as four
times the lag limit, and each view set that limit to twice the median lag. With such headers from most peers, both grow exponentially. That fits a resumed replica which follows
one peer's certificates while it still reads the others' backlogs. f faulty peers cannot move the median. Releases 0.1 and 0.2 have the same code.

The original error text is lost, so the match rests on the same workload, fault, exit status and thread.

## The fix

Saturating arithmetic would keep the process running, but leave a limit of centuries, under which no peer is slow until it has decayed. A cap would be another constant. The sample is now the time since
the oldest view of the history, which is a measured lower bound of the lag and does not depend on the limit.

`old_headers_from_most_peers_leave_the_lag_limit_bounded` fails with the same message without the fix. With it, four runs of that stress had 30 state syncs and no exit. They included the seed that had failed,
and one with separate workers and several coordinator threads. Only that one ran through its check, of a quarter of 269,852 requests, with no violation. The others were stopped by a time limit.

The report of an ended process now has its error in the first line, and leaves out the frames of backtraces.
