# How the selector learns an object's size

## Problem

Running a request at its largest object saves a third of the fetched bytes (placement-rules.md). Admission needs sizes too: a client that reset
its learned cost factor with cheap reads, and then sent 200 group reads of 32 MiB, delayed another client by 1.4 s in the simulator. But a size
is the result of an execution, and selection may depend only on the order.

## Options

They were compared on paper, and only the last was built.

| Option | Drawback |
|---|---|
| The client or the service declares sizes | A plan sees only the payload, and a client can lie |
| Each coordinator keeps a table that workers and peers fill | A replica stores only part of the objects. It needs a protocol, with limits, for restarts and state syncs |
| A further column or partition in the checkpoint | Two layouts in the store, the state sync and backups, since released checkpoints are signed |
| **One byte of the row's version** | Versions end at 2^56, after 22,000 years at 100,000 requests/s |

## Choice

A row keeps its 48 bytes. Released tables have 0 in that byte, which means unknown, so they verify unchanged. Restarts, state syncs and backups
carry the sizes without new code. Eight classes per power of two are within a ninth of the size.

A successful outcome states the class of each ordinary object, also of those that it only read. So an upgraded cluster learns a size at the
object's first use, without a scan. A failure states none: a lost input is given to it as empty, and an audit that has the input must get the same
outcome. A failed write keeps the row's class.

The proposer copies the classes from its stable checkpoint into the block, one byte per object. Replicas have different stable checkpoints, so they
cannot each look them up for selection, nor check the proposer's. A size is thus as old as the stable checkpoint, usually 1 to 2 s.

An empty object first had a class of its own. The simulator's model then disagreed with the tables after a failed creation, which leaves an
empty object and states no size. Empty and unknown are now one class.

With sizes in admission's estimate, the other client in the scenario above waits less than 200 ms.
