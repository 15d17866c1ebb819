# ordering-4: a cluster with over 1 GiB of blocks past its checkpoint never started again

**Found by** a model tester of ordering.

**Symptom.** The object stores stalled under large price updates, and all replicas were killed. They then stayed at the old checkpoint for good.

**Cause.** Beyond 1 GiB of undelivered blocks, a replica dropped the oldest and waited for a peer's checkpoint that covered them. After a stop of all, no peer has one.

**Fix.** Delivery no longer depends on any limit. A block of the local log is never dropped. Of the others, the newest are dropped, but their digests stay,
and they are fetched again when delivery nears them. A replica needs a checkpoint only when no peer has a block.

Deriving the limit from admission's would not have been enough: empty blocks, and requests that get no sequence number, count against no budget.

**Tests.** `logged_blocks_beyond_the_backlog_limit_are_delivered_without_a_peer`, `fetched_blocks_beyond_the_backlog_limit_are_delivered_without_a_checkpoint`.

**Cost.** A replica that is over 1 GiB behind fetches the excess twice, and keeps about 100 bytes for each dropped block.
