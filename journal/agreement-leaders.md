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

## Stalls of 60 ms

The view timeout of 80 ms never fired for such a stall, so each request that met a stalled leader waited it out. Lowering that timeout would also
fire on slow syncs and large blocks, and needs more empty blocks as a sign of life. Instead a busy leader sends a header every 10 ms, and 20 ms of silence plus a
typical view end its term. That carries no penalty, since the leader is back before its next term. It is off after a failed term, because
a block that takes longer to transmit would otherwise end every term. Simulated, with a block interval of 8 ms: the longest wait fell from 69 to 36 ms.

## Proposing ahead

On separate machines a view took 12 ms plus 14 µs for each request, and views ran one after another, which capped ordering at 50,000 requests/s. The
library can let a leader propose, and replicas vote, before the parent is notarized. That overlaps the work of successive views, without a change of the block format.
Blocks that name requests by digest would remove that work instead, but need a second protocol to fetch and store bodies; they were not built.

Simulated time, ten replicas, a round trip of 10 ms, syncs of 1 ms, a block interval of 5 ms, and three consecutive slots down (one run each):

| Lookahead | Blocks/s | Submission to delivery, p50 / p99 / longest |
|---|---|---|
| 0 | 67 | 29 / 40 / 55 ms |
| 1 | 126 | 25 / 46 / 56 ms |
| 2 | 171 | 24 / 51 / 57 ms |
| **3** | 173 | 23 / 48 / 54 ms |

The p99 is worse: a term has 16 views however short they are, so the three dead terms are skipped more often, at 7 ms each. Longer terms would undo that, but
the term length decides what a nullification in an existing log means. In the whole simulated slice at 4,000 requests/s with that round trip, p50 and p99 went from 69 and 129
to 66 and 123 ms, and with three replicas down from 79 and 147 to 75 and 141 ms. The effect on the highest rate of separate machines was not measured.

Sending the leader's vote before its sync would save one of three syncs in series. It is safe if a restarted leader sits out its term, but ends the simple
rule that no vote leaves before it is durable. Not built.
