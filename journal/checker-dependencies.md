# The checker runs writes by their dependencies

## Problem

The checker's first pass ran consecutive writes in parallel until one depended on another. Skewed traffic conflicts within a few dozen requests, which was less than one task,
so the pass was serial. Planning, the roots of growing tables and the lookups of final digests were serial too.

## Decision

A batch keeps every version of its objects, so a request waits only for the writes whose outputs it reads. One serial scan gives each write a level, and each level runs on all cores.
A queue of ready tasks would avoid the barriers, but the levels after the first few are the chain of the busiest object, which no schedule shortens.

On a busy machine, with 888,531 replies of `trading_day` on 100,000 portfolios, the main thread's CPU time fell from 18.0 to 6.6 s, of 137 s in all.
Page faults are 2.1 s of the rest. The changes were not measured one by one, and wall times there mean little. The peak memory stayed at 1.4 GB.

A synthetic history of 12 million requests on 20 million portfolios, with a key on every write, took 11.7 GB, 1,435 s of CPU time and 685 s, at a load average of 80 to 190 on 32 cores.
Its replies and digests were arbitrary, so it shows only the cost. Its busiest portfolio had 3.5% of the requests and kept growing. That chain probably set the duration.

## A false gap

A request that fails with `TableNodeFull` takes a sequence number, and the client repeats it under a new number without telling its caller. The checker counted that gap as a second execution.
If a run has more sequence numbers than accepted requests, the generator now reads the cluster's history and records those failures. The checker accepts only real gaps as such,
and the later replies and digests show that they had no effect. No real run has produced the case; the test builds the history.

## Memory

The checker kept every record in memory. It now keeps 56 bytes per request, with the record's offset, and reads each batch's records again.
On a synthetic history of `rig` with arbitrary replies and no final state, 3 million requests took 1.8 GB instead of 3.4 GB, and 295 s of CPU time instead of 268 s. Those are single runs on a busy machine.
12 million requests took 6.2 GB and 1,184 s of CPU time.

## Next

The rest is probably the table of objects, in which each idempotency key has its own node. Dropping a node after its last use would bound that.
