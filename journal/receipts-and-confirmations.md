# Smaller receipts, confirmations and the tracking thread

## Problem

At 40,000 requests/s on 8-core virtual machines, receipts were 24 of the 38 MB/s that a coordinator sent, and at 80,000/s the tracking
thread's largest item. Each speculated task also went to its worker twice. A prototype without the second copy had lowered that thread's
load from 0.40 to 0.37, but lost the task on a worker that ignores speculations.

## Receipts

| Option | Bytes per request and peer, at 167 for a full receipt | Verdict |
|---|---|---|
| Four full receipts | 668 | The previous design |
| Four digests, and a query for the outcome | about 350 | A round trip for each request, which a faulty source can prolong |
| One full receipt and three digests of 44 bytes | 300 | Chosen |
| Digests of 16 bytes | 252 | A client and a replica together could search for a collision |

The sizes are counted, not measured. The rule names who may abbreviate, not who must send the outcome: f executors may, and no one else.
Any certificate then contains a full receipt, also after substitutions and when all replicas execute. Withholding the full receipt costs what
withholding any receipt did, and abbreviating it is proof of a fault.

Failures are never abbreviated. The decision between `ObjectLost` and `OutcomeLost` counts the kind of each replica's failure, and with
digests two replicas could count differently.

The driver made one frame per round, which was estimated at up to 16,000 a second. The limit is now 1,000, apart from those that a peer waits for.

## Confirmations

The coordinator already compared the final task with the speculative one, so the worker's second comparison is gone, with both copies of the
task. The simulator's oracle checks each confirmed task against the final block. A worker that ignores a speculation says so, and gets the task.

"Everything through sequence n" would be shorter than a list. But it must follow the block's cancellations, and so also its other tasks,
which would then start to fetch outputs that the worker is about to publish.

## The tracking thread

`measure_coordinator` at 100,000/s with speculation, both builds at the same time on a busy machine, the median of ten replicas:
5.55 and 5.73 µs per request before, and 4.36 and 4.27 after. That includes the two changes above and these, which were not measured apart.
The shares are from a profile on the virtual machines.

| Item | Change |
|---|---|
| The owner of each receipt's bucket, 7.4% | Looked up only for a replica with slow workers |
| The detector's records, 4.5% | A hash table, and one lookup. Suspicion is computed only in ticks; the prototypes had shown no gain from more |
| Receipts that precede their block, 4% | Vectors by groups of 256 sequences, in place of a tree |
| The scan of open requests in each tick | Only those older than the hedge delay. A queue and a bitmap find the requests to hedge |
| Two passes over the whole log at each checkpoint | A set of running requests, and the charges in their own array |

The log was freed a few chunks per tick. No measurement had shown a gain from that, so one job now frees a checkpoint's chunks.
