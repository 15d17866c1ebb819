# Dead workers, drains and sites

## The problem

One dead worker counted as a faulty replica. Workers with equal identifiers owned the same buckets in every replica, so the loss of
worker 1 in f + 1 replicas removed all copies of a bucket, and its ordered requests then closed admission for all others.

## Owners

The replica is now part of the owner's hash. When three workers joined all four replicas at once, the simulated repair took:

| A fetch asks | One replica | All replicas |
|---|---|---|
| The owners, and all workers in a second round | 1.54 s | 19.4 s |
| Also the second worker in the rendezvous ranking, and a former owner that has delivered | 1.54 s | 11.4 s |
| All workers once per bucket, and then first whoever has delivered and is no maintainer's owner | 1.54 s | 1.54 s |

The second worker in the ranking is the former owner only after a single addition, and removing that guess cost nothing.

## Durability by bucket

A replica that loses a worker recovers as after a start, but is faulty only for the buckets for which a vote may have counted on that worker.
`faulty_count` is the most faults of any bucket, so a script that waits for 0 stays safe.

## Buckets without a holder

Replicas exchange the buckets that they lack, and refuse requests for those that all lack. Ordered ones leave the admission window.
A root covers every outcome, so one such request stops all checkpoints, and so does an accepted write whose version only the missing
workers have. To pass it, a checkpoint would have to retain that request and its inputs. That is not built, and is the next step.

With ten replicas, 70 requests/s and 4 of 64 buckets without a holder for five minutes, checkpoints went on, and a coordinator grew from
93 to 127 MB. The shared machine was overloaded: 20 calls ended as overloaded, and the median wait reached 7 s.

## Sites

Simulated at 750 requests/s, with two seeds. Real processes were not measured on a quiet machine.

| The distances of 2 and 25 ms are | p99 | p99 without a near site | p99 in the first 2 s of that |
|---|---|---|---|
| Round trips | 31 to 32 ms | 120 to 122 ms | 157 to 168 ms |
| One-way delays | 38 ms | 228 to 231 ms | 253 to 284 ms |

Once f replicas are down, the distant one executes again, since at most f are avoided. Load corrections could move work away from it.
