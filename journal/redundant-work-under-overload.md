# Redundant work under overload

## Problem

Under CPU contention, `many_objects` collapsed. With 27,000 requests/s, a busy loop on one core of each replica and 26% of the CPU time stolen by the
host, it had 4.80 executions per request and 253,000 substitutes. Two loops turned the overload into more work.

- **Substitutes.** Contention differs between replicas, so receipts became overdue. A substitute is older than the assigned tasks and passes them, so their
  receipts became overdue too. The only limit was 50 ms of declared cost per thread at a time, which is 1,500 short requests, and it did not apply behind an open breaker.
- **Signature checks.** A block's requests that were still in a queued batch counted as unverified, so a lagging verifier checked them twice.

On separate machines, the first 3 s after a start had 4.55 to 4.7 executions at 20,000/s. The hedge burst explains that by calculation: 80 ms for each
of 160 threads is 3,200 hedges per replica, or 0.53 per request of those 3 s.

## Options for substitutes

A worker has a backlog if a task that has just finished waited over 50 ms for a core. Pending cost would not do: it ignores contention,
and includes tasks that wait for the very request that needs the substitute.

The simulator offered 1,600 requests/s of 1 ms to ten replicas with one thread for 4 s. Three replicas' executions were slowed by the first
factor, and the others' by the second. The three changed every 0.5 or 1 s, except for "6, 3". Cells are executions per request; accepted requests. One seed.

| Rule for a worker with a backlog | 16, 8 | 6, 3 | 4, 2 | 12, 2 |
|---|---|---|---|---|
| None (before) | 6.90; 602 | 4.75; 2,350 | 4.47; 3,754 | 4.37; 3,140 |
| Substitutes draw on the hedge budget | 5.53; 714 | 4.54; 2,414 | 4.49; 3,565 | 4.33; 3,036 |
| The same, with a backlog from 10 ms | 5.47; 717 | 4.50; 2,359 | 4.42; 3,514 | 4.32; 3,051 |
| **A budget of 4% with a burst of 10 ms (chosen)** | 4.62; 883 | 4.35; 2,519 | 4.27; 3,622 | 4.33; 3,063 |
| The same, and admitted substitutes count toward the backlog | 4.56; 891 | 4.36; 2,476 | 4.25; 3,628 | 4.36; 3,067 |
| The same, with a backlog from 10 ms | 4.60; 850 | 4.29; 2,501 | 4.22; 3,772 | 4.30; 3,151 |

The hedge budget failed because its burst of 80 ms takes a second on a contended core. The chosen rule gains most where the overload is worst, and
accepted 2 to 4% fewer requests in the two mildest cases. The remaining substitutes run on workers without a backlog. The last row was not chosen because the queues'
p99 is 18 to 35 ms with three faulty replicas, when substitutes must start at once.

## The hedge burst

Only one worker's share of the burst is free at a start. Assigned work pays for the rest. A replica with one worker is unchanged.
The effect on separate machines is calculated, not measured.

## Result

The first run above, repeated on `5265a9a`, had 4.21 executions and 51,000 substitutes, and accepted 21,000/s. Only 0.3% was stolen then, and admission and the client
had changed too, so this does not isolate the gain.
