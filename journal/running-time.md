# Running time and revisions

## Problem

Retention counted in block time. A start of all replicas under clocks that were 72 h ahead expired every idempotency key, and a repeated
deposit applied twice. A weekend's stop did the same to the history. In simulation, two restarts under wrong clocks beside one peer that was
200 ms late also left block time 129,599 s ahead, although two running replicas had the right time.

## A clock for retention

| Option | Result |
|---|---|
| Refuse to start if the clocks are far past the last block | A weekend looks the same as a wrong clock |
| Count blocks | The block rate varies by a factor of 40 with the load |
| Advance per request, by the capped gap to the previous request | Needs no stored field, but a quiet cluster's keys would last for weeks, and a daily key would be taken for a repeat |
| **Advance per block, by the gap capped at 1 s** | Chosen. An idle cluster makes five blocks a second. An audit has no blocks, so each history record has 8 more bytes |

Block clocks may slew 2% toward wrong system clocks, which would be 28 minutes a day. Running time therefore advances at 50/51 of block time.

At an upgrade it starts at the last old request's time, which the sessions have. The first new request's time would include the stop.

## Revisions

Several fixes change outcomes, and old requests are executed again from logs and archives. The first idea was a new logic version that
comes into force by itself. But the margin service's version 2 is an optional margin model, and keys belong to the engine. So the tag of a request's terms
names its revision, and the state takes the newest revision that it has applied.

## The block clock

The running replica moved to the midpoint between itself and two wrong peers, and its own proposal then raised its minimum. Now only a
notarized block raises the minimum. Limiting forward steps to 20 ms per round would stop the jump too, but a correct replica that is
two days behind would then need five days to vote again. A wide forward step waits 5 s instead, while steps backward stay immediate.
