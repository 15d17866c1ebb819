# Lateness must not sustain itself

## Problem

Three failures had one pattern. `many_objects` started 0.7 substitutes per request without any fault, and ended with a p99 of
11 s and 13 demotions. `overload` demoted four correct replicas as its backlog ended. The full size needed
`receipt_timeout_ms = 400`. Reading the code with these in mind showed five causes:

1. One late receipt made its sender a suspect for 200 ms or more, even if it had recovered. Each suspect adds a tenth to the
   cluster's work, so above about 75% utilization three suspects make other replicas late.
2. An executor cancelled a certified task only once that task was overdue. A replica that had fallen behind thus always worked on
   the task that was about to expire, and every receipt was just too late.
3. The timeout followed the median replica. A replica that maintains several hot portfolios has a longer queue by right.
4. A timer started once the inputs were believed. On a chain of writes, the fastest executor believes its own results, and so charged
   the others with their whole accumulated lag.
5. Seven slots with a late receipt were a fault, however late all the other replicas were.

## Options

- **Suspicion per worker.** It would help only replicas that span machines, and not causes 2 to 5. Not built.
- **The proposer names suspects in its block,** so that substitutes replace them instead of joining them. The other replicas' load
  is the same as before, so this would not break the feedback. Not built.
- **Start a timer only at the head of the executor's queue.** A replica that is three times slower would never be late, and would
  collect the whole admission window. Not built.
- **Chosen, one rule per cause.** A peer is suspected while its newest overdue request is newer than its newest timely one, so one
  stalled worker of many causes no lasting suspicion. An executor with an overdue certified task cancels all its certified tasks.
  The timeout includes the work that was ahead at the busiest executor. Timers start when the inputs are certified. Late slots
  decay over 4 s, and count only above three times the median replica's.

## Results

One run each on 32 cores. The five rules were not measured apart.

| Run | Before | After |
|---|---|---|
| `many_objects` without its fault, substitutes per request | 0.7 | 0.01 |
| Load sweep of `peak` into overload, executions per request | 4.12 | 4.009 |
| `overload`, demotions | 4 | 0 |
| `many_objects`, p99 (with the changes in high-request-rates.md) | 11.3 s | 291 ms |

The price is a longer wait when a replica fails while queues are long. The rules have not run at the full size.

## A probable cost

With three replicas paused, two alternating pairs of 22 s runs gave a `steady_p99_ms` of 76 and 56 before (249f553), and of 145 and 72
after (b50c048), with 12 and 8 replays against 70 and 67. The difference lies in the first 7 s of the fault. The newer build also has
the coalescing of block-pacing.md. The suspects are the queue time in the timeout, which delays substitutes for a correct replica that
stalls, and the later start of timers. The condition that starts a timer also decides whether an executor asks for
its inputs' receipts early, so that changed too. None has been isolated.

Two more runs of the newer build, under the profiler, gave 95 and 259 ms. The second was slow before its fault too. Its profile, from
seconds 2 to 6 of the fault, shows a correct replica's cores 95% busy, with 4.5% in first touches of memory by the worker and the disk writer.

Those first touches turned out to be the main cause: see page-faults.md. The rules here were not changed for it.
