# Testing agreement

The production task runs on tokio's paused clock, with links and disks in memory. I chose that over the library's
deterministic runtime because the engine no longer uses the library's runtimes, and the driver is then tested too. One
test checks that a seed reproduces its run.

The random fault test mixes crashes that tear the write in progress, pauses, loss, partitions, slow links and disks,
equivocation, wiped Byzantine replicas, two copies of one key, and epoch changes, with f = 1, 2 and 3. Seeds 6 to 185
passed on an earlier version, and 200 to 319 on this one. A seed takes about 1 s.

## Planted bugs, one at a time

| Bug | Caught by |
|---|---|
| A vote leaves before its sync | `replica_with_a_stalled_disk_sends_no_vote`, `block_is_on_the_disks_of_a_quorum_when_it_is_first_delivered` |
| A block is not logged before the vote | The latter, both power loss tests, and the random faults |
| The journal is not replayed | Nine tests |
| The log's checksum is ignored | `damaged_batch_ends_its_segment`, `crashes_during_file_reuse_lose_no_durable_write` |
| A delivery counts the replica's own unsynced vote | `replica_delivers_no_block_on_its_own_unsynced_finalize_vote`, written for it |
| No restart rule; no sitting out | At first **nothing**: views ended before a restarted replica could vote in them again. Now `leader_that_forgot_its_vote_sits_out_the_unfinished_view` |

Not tested: a real power loss, a really full disk (the simulated disk returns the error), and the 1 GiB backlog limit.

## Under the real coordinator

The first 457 seeds of `selex-sim --agreement simplex` found a fault of agreement: a replica that had missed two membership changes could verify no certificate, and waited
for a checkpoint, which could not form without it. The test for missed epochs had always handed it one. It now takes the latest epoch's first parent from f + 1 peers as final.
They also found an overflow in the failure detector.
