# Coordinator: departures from the starting design

These were decided on paper, before anything ran. The figures are estimates; later entries have measurements.

## The service derives the object list

Problem: if the client declares read and write sets beside the payload, every service must check that the two agree, and
every client language must compute them. Chosen: `Service::plan(payload)` returns the accesses, the cost and the largest
reply. It is a pure function, so it is also the validity check of a block's requests.

## Requests carry their key

Problem: checking a signature against the registry makes block validity depend on the state at an unfinalized parent.
Chosen: the request names its key (32 more bytes), signature checks are stateless and batched on any thread, and the
registry is consulted when the request is applied.

## Sessions open implicitly

Options: an ordered `OpenSession` request (one more round trip for each `selex call`), or identifiers that the client
picks from its clock with a per-client floor that eviction raises. The second is as replay-proof and costs nothing.
The reply quota uses the plan's declared size, not the real one, so that eviction depends on the order alone.

## A bucket without changes counts as held

The starting design has each vote name its base checkpoint, and the verifier look up which buckets changed. Setting the
`holds_changes` bit of an unchanged bucket instead lets anyone verify a certificate with no state: every bucket needs
f + 1 bits. One of them is from a correct replica, whose base was really stable, so the induction still holds.

## Tables are saved when a checkpoint is stable, not before the vote

A vote promises object bytes, and those are synced first. The tables can be recomputed from the previous stable checkpoint
and the blocks, and no replica discards those before it has saved the new tables. So either a correct replica can serve
the new tables, or all correct replicas can still rebuild them. This saves one table write for each checkpoint that never
becomes stable, and one sync before each vote. It needs a sync that does not abandon local progress until it completes.

## Checkpoint tables are immutable byte partitions

One representation serves hashing, disk, state sync and lookups (binary search over 48-byte rows). Live versions are a
small overlay of the writes since the stable checkpoint. Building the next snapshot copies the changed partitions on
another thread. A hash map of 2 million entries with an incremental Merkle tree would have put that work on the protocol
thread, and would have needed a separate snapshot mechanism for leases.

## Block validity is per block, and voters abstain

The starting design computes finish times across blocks as a validity rule, which needs speculative state for every
unfinalized ancestor. Chosen: deterministic limits within one block (bytes, chain length), and a local rule: a voter
abstains if the block takes its own uncertified backlog or longest chain past eight times a correct proposer's limit.
A faulty proposer needs f + 1 correct votes, so it gains at most that much.

## A contradicted replica stops

Discarding one result and everything that depends on it needs a dependency walk through the worker's cache, for a case that
arises only when the replica itself is faulty. Stopping and restarting from the stable checkpoint discards the same, with
no extra code.

## A restored replica starts out suspected

A replica that returns while still slow would delay up to 40% of requests by a timeout, on each return. While it is
suspected, a substitute executes alongside it, so its misses are observed and cost no latency.
