# Replacing and skipping leaders

## Problem

The library's timeouts are fixed for the life of an engine, and it skips only leaders that are silent. We need a backoff,
slow blocks when idle together with a short timeout when busy, and skipping of slow, equivocating and demoted leaders.

## Decision

The voter gets a clock that stands still. `Pacemaker` decides when a view ends, and then advances that clock by one step.
A nullify vote is always safe, so all of this is policy.

| Question | Rejected | Chosen, and why |
|---|---|---|
| Term length | One view: every failed replica is leader within ten views | 16 views: a failed follower costs nothing, and a term lasts at most 0.5 s |
| Who decides to skip | Each replica alone: with three down, one lone nullify vote stalls the view | Unsigned suspect sets and timeouts in every frame header; a replica signs once f + 1 agree |
| Slowness | A fixed limit: under load or on a wide network everyone is slow | 8 ms plus twice the median |
| Adaptive timeout | An average over all views (the first version): a leader that votes on time but sends its block late could raise it to the maximum within its term | Six times the median over the leaders |

The rejected options were judged by reasoning, not measured.

## What the simulated tests found

- Three consecutive leaders that propose 60 ms late gave a wait of 207 ms, because skipping discarded a block that had
  already arrived. Such a block now finishes, and the wait is under 200 ms.
- The first leader after a start of all replicas was penalized for the restart rule's wait. A timeout that is long
  overdue now blames no one.
- With three down for long, a fourth crashed and one returning, ordering never resumed: the peers had pruned exactly up
  to the final tip, and only a gap below the tip set `needs_checkpoint`.

## Measured

With the current leader and the next two crashed, paused, delayed by 20 ms, late, equivocating or proposing invalid
blocks, the longest wait is under 200 ms and then at most 40 ms, at a block interval of 20 ms. That is simulated time,
asserted by `tests/leaders.rs`.

Ten real processes with three paused for 2 s and resumed (one run): longest gap 95 ms, p99 from proposal to delivery
7.6 ms.
