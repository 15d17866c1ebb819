# Value speculation

## The problem

One account took about 220 writes/s on any number of machines, since each write of 2 to 6 ms needs the previous one's output. An omnibus account may need 5,000.
The time goes into the margin calculation, while the effect is nearly always that the trade applies.

The limits for requests of 4 ms on ten replicas with three threads each are 250/s serially, 750/s on one set of f + 1 executors, and 1,875/s on all replicas.
5,000/s needs 8 threads per replica.

## Tables cannot be predicted

A keyed trade also writes the trade table and the key index. They retain the reply, which has the margin. So their bytes depend on exactly what the predictor must not compute.

| Option | Verdict |
|---|---|
| Retain no reply, and find it in the history | A repeat would depend on the history's retention, and no longer on the state that is backed up |
| Let a later request insert the reply | A repeat in between needs a rule of its own, and the outcome still depends on another executor's reply |
| Give the predictor the certified reply | Every replica could follow the chain without fetches, but the service needs a second method, and every replica pays for each insertion |
| **Execute the service early, and do the tables' part afterwards** | Chosen. No format changes |

An early execution sees empty tables, and records its lookups and insertions. Validation is `run_request` with that record in place of the service: it compares the other
inputs' digests, repeats the lookups and insertions, and does the key's part as always. Any other read of a table makes the record invalid. So the argument that results
equal the serial ones is in one function, `EarlyExecution::validate`, and nothing in the worker's bookkeeping is trusted.

Validation is the chain's serial part, and runs on the worker's own thread. On an execution thread it would wait for an execution of 4 ms to end, once per request.
The predictor is the service's code, so it runs on those threads, under the watchdog, and as one job for a whole block.

## Spreading a chain

The selector has no state per object, and the executors of consecutive requests must be equal, since each change costs a round of receipts and fetches.

| Segments by | Verdict |
|---|---|
| Sequence number | Other traffic shortens them |
| Block time | A chain whose predictions fail would move after every second request |
| Block | A block has 3 to 12 of the requests at 1,200/s |
| **The proposer's count of the object's cost** | Chosen: one byte per request in the hints |

The proposer spreads a chain only from a measured speed of 1.7. So a service without a predictor, and an account at its limit, stay on their maintainers, and the
engine needs no declaration of what is predictable. The same speed divides the chain's wait in the limits of proposers and voters.

## Bounding the waste

A miss halves the number of unverified predictions that an object may have, and two hits add one. In the simulator, with ten replicas of three threads and 700 requests/s offered:

| Predictions | Accepted per second | Executions per request |
|---|---|---|
| None | 249 | 4.0 |
| All wrong | 250 | 7.1 |
| Half of the requests fail | 365 | 6.6 |
| One in ten is wrong, on each replica another | 432 | 5.3 |
| 4% of the requests fail | 634 | 5.5 |
| All right, 1,200/s offered | 1,217, at a p99 of 28 ms | 4.0 |

## Real processes

Three runs on a quiet 32-core machine, each with a new seed and 200 portfolios, and every reply checked. They predate the admission by callers' timeouts.
The baseline is release 0.4 with only the new workloads, and ran alternately.

| Workload | Accepted per second | p50, ms | p99, ms |
|---|---|---|---|
| Half declined, release 0.4 | 213, 215, 215 | | |
| Half declined | 318, 311, 312 | | |
| 1,200/s offered for 20 s | all | 35, 38, 33 | 67, 61, 63 |
| 5,000/s offered; two workers of eight threads, sleeping executions | 2,421, 3,666, 3,724 | seconds | |

Each run at 5,000/s stopped sending once 12,000 requests waited, after 5.8, 10.1 and 10.2 s. Its rate is the mean over all 12 s.

Two targets are missed.

- **The p99 of 50 ms.** Most seconds had a p99 of 40 to 56 ms. The first had 75 to 80, while the measured speed rose from 1, and it has 5% of the requests. The
  median request waited 6 ms for a block, since embedded workers space blocks by 11 ms, and 7 to 8 ms for agreement, which a spread chain does not overlap.
- **5,000/s.** The two better runs reached 4,400/s, and fell to 3,500/s within eight seconds. Threads were idle, and requests waited 60 ms for their inputs. A segment has 30
  requests there, so I infer 7 to 8 ms per move, rising as the tables gain nodes that must be fetched. The simulator reaches 5,000/s in this layout, but charges nothing for validation.

`hot_account_transfers` ran only on a busy shared machine, with sleeping executions: it accepted its 1,020/s at a p50 of 39 ms.

## Wrong guesses

- I first queued early executions behind the running ones from a depth of 8 on. With one thread and 4% failures, the rate fell from 247 to 227/s, since each miss put a
  useless execution before the needed one. From a depth of 64, it is 245/s.
- Each move took 11 ms in the simulator, which limited the chain to 660/s. The simulator ignored the flush of receipts for waiting peers, which real processes do.
- On real processes the chain then stayed at 420/s. Two price updates a second make its client a heavy one, whose chain limit was shorter than a spread chain's latency.
  The limit follows the speed, and the speed followed the limit. Giving a parallel chain the normal limit raised the rate to the 1,186/s that were offered (a busy shared machine, sleeping executions).
- With 11 buckets, four workers of four threads reached only 2,500 of 3,000/s, and with 256 buckets all. A segment's worker is the owner of a bucket that advances with the segment, and the sets of
  executors repeat after five segments, so each replica saw only four buckets.

## What I would do next

1. Lengthen the segments of fast chains. `MAX_SEGMENT_THREAD_COUNT` caps them at 30 requests, and the rate is at most a segment per move. I did not measure a higher cap.
2. Fetch less. Each request costs 52 KB of fetched table pages in all, since its executors fetch every page that the other sets have changed. Sending the insertions instead of the pages would cut that to about 1 KB.
3. Predict declines. With 4% of them, a chain reaches a third of the replicas' capacity. A service could repeat its latest decision, or recognize an order far beyond the collateral, but the engine gives a predictor no memory.
4. Tell workers the other executors' requests of a proposed block. A spread chain's executions now start only once their block is final, which is most of what the p99 lacks.
5. Choose a segment's worker by load, and its executors too. They rotate blindly, so a slow replica that is not suspected delays the whole chain.
