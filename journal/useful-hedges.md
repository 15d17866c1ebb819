# Hedges and replays only where they help

## Problem

`trading_day` had 4.4 executions per request at 15,000/s instead of 4. Hedges always used up their budget, so none was left for a real stall. Under overload there were
also 24,000 to 31,000 substitutes in a run of 11 s, and on a starved machine 25,000 replays for 93,000 requests. The [hedge delay](hedging.md) had three faults:

1. It left out the lags of stalled workers. A worker is idle between blocks, so nearly every late receipt counted as a stall, and the delay stayed at its floor.
2. It moved by a fixed factor per receipt, and so remembered about 500 of them, or 80 ms. A block's receipts arrive together, so a whole block was late before the delay rose.
3. It aimed at 4% of late receipts, and the budget is 4%. So it was meant to exhaust the budget.

## Options

Only the last was measured.

| Option | Verdict |
|---|---|
| Count lags of up to two hedge delays | Fixes only the first fault |
| `RoundTripEstimator` | It is the least of the recent samples. A hedge depends on their tail |
| Charge a hedge that loses several times its cost | Bounds the waste, but still leaves no budget for a stall |
| Hold the recent peak lag | One stall would raise the delay to its own length |
| **A histogram of the last one to two seconds for each replica** | Chosen |

The delay is the shortest that at most 2% of the lags exceed, and that at least half of those exceed twice. A hedge takes up to about one delay, so the second condition says that it probably
finishes first. The lags of equally saturated replicas have a tail that falls quickly, and the delay lies beyond it. Those of a stall are spread over its length, so it stays short. The median
replica's delay counts, as before. The timeout for substitutes is four delays, so it follows.

**Replays.** A worker reported each version whose fetch had taken 300 ms, and the coordinator executed its request again. No caller waits for a persist job. Such a version is now rebuilt only if no
producer is left, or after 3 s of failed fetches. A task's input is rebuilt at once, as before.

## Results

The runs are those of [encoded outcomes](encoded-outcomes.md#results), which has the other changes in them. An execution counts in the phase in which it ends, so the figures can be below 4.

| `trading_day`, ten replicas | Before | After |
|---|---|---|
| Executions per request at 15,000/s | 4.44, 4.42, 4.53 | 3.97, 3.94, 4.06 |
| Hedges in the whole run | 38,678, 34,511, 36,773 | 3,003, 1,812, 3,323 |
| Substitutes | 25,026, 31,001, 23,709 | 0, 0, 0 |

Neither commit had a replay there. On a shared machine that accepted only 4,000 of 6,000 requests/s, the new code had 4.05 executions, no substitute and one replay for 82,000 requests (one run).

On the simulator's overloaded links of 1 Mbit/s, there are still about 2,500 hedges and 2,000 substitutes for 3,500 requests. Receipts come in bursts seconds apart there, so the histogram is probably often empty.

**Not measured:** the p99 with stalled workers. A longer delay covers the start of a stall later, by up to the tail of the ordinary lags.
