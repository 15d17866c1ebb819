# The work per request after a recovery

## Problem

A random simulation ended once three quarters of a light load were accepted. A controller that stayed in its reaction to a fault, and so doubled the messages per request, passed.

## Decision

Once all replicas are healthy, each random run compares itself with a new cluster that has the same options. Both get 80 evenly spaced requests/s, in periods of 2 s.
Within five periods, the run must have one whose requests, executions, messages between replicas and messages from clients per accepted request are at most 1.15 times the new cluster's.

In 376 seeds, the best period's ratio was at most 1.03 for executions and 1.07 for messages between replicas.

## What it found

| Finding | Cause | Change |
|---|---|---|
| In 2 of 172 seeds, every request polled for ever, and took 2.5 times as long | The simulator reordered the proofs of two reply addresses after two replacements, so a replica kept the older key. A connection cannot do that | The simulator delivers those proofs once and in order |
| With the real agreement, one seed had up to twice the submissions | [forwarding-1](bugs/forwarding-1-slow-recovery-after-a-queue.md) | Fixed |
| One seed had twice the submissions | A stopped twin's messages were counted | They are not |
| In a quarter of the seeds, the clients' messages in both directions stayed at 1.1 times or more, and at up to 5.5 times with full execution | A client [distrusts](relayed-replies.md) a replica for 60 s after its last failure, and another one replies in its place | None, so **replies miss the target of 10 s,** and are not compared |

A liar learns that it is distrusted, and can tell the truth until that ends. Each expiry then costs two polls. By calculation, three liars would make 6% of a firm's 13 requests/s poll with an expiry of 8 s, and 0.8% with 60 s.
