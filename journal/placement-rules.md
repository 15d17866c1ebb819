# Run a request where its bytes are

## Problem

At the full size a request fetched 270 KB, where 84 would do, and the fetches took the workers' cores. A separate model attributed the
bytes. An executor that stored only a request's second object used a worker that had neither. Requests ran at their most recently written
object, however small. And they moved for 0.4 ms of work per thread, which is less than the differences in the replicas' round trips.

## Rules

1. A task runs on the owner of the costliest input that its replica stores.
2. An object's penalty follows its size (object-sizes.md).
3. One penalty per thread serves replicas and workers.
4. A write stays with its most recently written object, if that was written within 1,024 requests.

KB fetched per request in the simulator (`examples/load.rs`, `slice --divisor 2`), without standbys. Each cell has two seeds, and the
second of two periods of 4 s. The rates are before the division. "None" is the new code with every rule off, which also lacks the old chain rule.

| Rules | 2 workers, 5,000/s | 8 workers, 24,000/s | 2 workers, 7,000/s, Zipf 0.75 | Its p99 in ms |
|---|---|---|---|---|
| The old selector | 212, 213 | 263, 260 | 188, 182 | 67, 60 |
| None | 206, 215 | 226, 221 | 202, 187 | 3,667, 3,207 |
| Only 1 | 186, 185 | 199, 194 | 175, 177 | 3,472, 3,317 |
| Only 2 | 142, 139 | 140, 139 | 101, 104 | 3,540, 3,539 |
| Only 3, for replicas | 173, 173 | 221, 230 | 186, 179 | 3,807, 3,358 |
| Only 4 | 211, 209 | 229, 226 | 179, 181 | 65, 59 |
| All | 108, 102 | 131, 129 | 108, 109 | 60, 58 |

Every row but the first spills between workers at the penalty, which is the other half of rule 3.

With standbys, on two further seeds:

| Run | Old selector, no standbys | Standbys at the full penalty | At a quarter (chosen) |
|---|---|---|---|
| 2 workers, 5,000/s: KB | 221, 205 | 79, 82 | 66, 66 |
| The same at 4,000/s with three replicas down: KB | 413, 404 | | 68, 69 |
| 8 workers, 24,000/s: KB | 260, 259 | 117, 116 | 113, 111 |
| One machine, 1,550/s, Zipf 0.75: KB; p99 | 94, 93; 36, 33 | 41, 41; 32, 32 | 24, 23; 31, 30 |
| One machine, saturated | 1,805, 1,809/s | 1,815, 1,818/s | 1,802, 1,822/s |
| Wide reads, saturated; KB | 1,336, 1,336/s; 1,691, 1,718 | 1,416, 1,412/s; 740, 746 | 1,419, 1,441/s; 466, 444 |

The simulator has no coordinator CPU time, so its rates are higher than real ones.

## Details

- **The penalty is absolute:** 3 ms plus 26 ms per MiB, which is 8 ms at 200 KB. The first design was relative to the mean size, which would have
  to be replicated. A fixed part of 3 ms in place of 1.1 ms lowered the model's fetches of 3 KB objects from 1.80 to 1.44 per request, and its
  bytes at the full size from 109 to 105 KB.
- **Penalties are scaled down to 24 ms.** That changed no figure above. It is a bound: the reads of one 8 MiB object would otherwise queue
  for 211 ms before a second worker took any.
- **The thread count is a hint in each block.** As a replicated rule it would need a command whenever workers change.
- **Corrections follow queues.** The candidates, in the model:

  | Signal | One machine, 1,500/s: p99 | The same with speeds that differ by 40% | Full size: busiest worker |
  |---|---|---|---|
  | Outstanding receipts | 55 | 55 | 74% |
  | None | 60 | overloaded | 70% |
  | Queues, reported with each block | 55 | 57 | 70% |
  | Queues, reported every 50 ms | 61 | 59 | 71% |
  | Their mean, plus the change in outstanding receipts (chosen) | 54 | 57 | 72% |

  The chosen one needs no further message. With equal round trips it changes nothing in the simulator. It counts a task's whole time in its
  worker, so a replica with slow disks also sheds work.

## Removed and kept

| Mechanism | Without it | Decision |
|---|---|---|
| A third of the penalty for reads of recently written objects | In the model, 0.96 fetches in place of 1.02 on one machine; 50 KB in place of 46 on the slice at Zipf 0.9; otherwise the same | Removed |
| Fetching from an executor that loads the object anyway | With standbys, the same reads from cold disks (145 and 147 MB/s, against 147 twice) and the same rate of wide reads | Removed |
| The factor 1.25 in a spill between workers | 77 and 75 KB at saturation, against 68 and 65 | Kept |
