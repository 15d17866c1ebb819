# The bytes of a keyed write

## Where they went

`trading_day` with 100,000 portfolios for 20 s at 4,000 requests/s, on ten replicas. These are the kernel's counts by thread, in KB per request, from one run each on a busy machine.
The second run had diffs and short records for pruning, and rewrote its journals at three times their live size.

| Writer | Release 0.4 | With diffs | Estimated floor |
|---|---|---|---|
| Object stores | 6.7 | 1.6 | 0.7: 400 changed bytes in 45% of the requests, on four replicas |
| History | 4.0 | 4.0 | 2.4: signatures, keys, digests, payloads and replies, on ten replicas |
| Checkpoint stores | 4.2 | 1.3 | 0.7: a row for each written object |
| Agreement logs | 5.5 | 5.7 | 1.8. The rest is padding to 4 KiB, which shrinks per request at higher rates |

A keyed trade changes about 100 bytes in each of three objects, and each maintainer wrote their whole pages. It then wrote a record of all pages of each object, and another when it pruned
the old version: 5.5 KB each for a table node of 1 MiB. Each save of a checkpoint wrote nearly all client tables whole. A short run understates the first two costs, since its tables are nearly empty.

## Options

| Option | Verdict |
|---|---|
| Smaller pages | Changes every object's digest, and multiplies the digests of a large object |
| Append-only table nodes | The last page still has 4 KiB on average, a lookup scans the node, and portfolios gain nothing |
| Compressing each page | 1.8 times smaller with LZ4, but every load pays for it |
| A diff from the page's previous version | The fewest bytes, but a load would follow a chain of reads |
| **A diff from the page's last whole copy** | **Chosen.** At most two reads per page. For entries of e bytes in pages of P, a new copy is best once the diff has √(2Pe) bytes, which is about a quarter of a page |
| Compressing the history | 1.28 times smaller with LZ4 at 860 MB/s, and 1.37 with zstd at 570 MB/s. That would save 1 KB per request for 0.7 µs on each coordinator, whose CPU time is the scarcer resource. Not built |
| Rewriting journals at three times their live size | A quarter fewer journal bytes by calculation, but the peak size exceeded its test's limit, and a start reads more. Reverted |

LZ4 with the old page as its dictionary is the diff, for client tables too. The store takes the old page only from the page cache, so a write never waits for a read, and tmpfs gets no diffs.
A version's record now lists only its changed pages. My first version based such a record on any stored version. A restart can drop a version that the journal still has, and the next restart
would then have dropped a synced one. So a base must be from the same process.

## The key index

An executor usually has to fetch the key's index node. One client's 12,000 keyed writes/s fetched 4.5 KB each on only four replicas, before these changes:

- The entry of a successful write has 34 bytes instead of 52. It stored its sequence number twice, and 16 bytes of a fingerprint that only decide between a conflict and an unknown outcome.
- A fetch omits the zeros at the end of a page: 30% of a leaf, and nearly all of a root.
- A request no longer reads the inner nodes whose keys have all expired, each of up to 64 KiB. This has an effect only after one to two days, so no benchmark shows it.

**The index itself is not redesigned.** A keyed write still writes a node that its executors do not maintain, and a client's writes form 256 chains until its roots are full.
A key's reuse for another portfolio can only be detected in a place that depends on the key alone. So either the node moves to the executors, or a second task checks the key where the node is,
and that doubles a keyed write's tracking. Naming only the root of the portfolio's table would shorten its path, but the checker's serial model keeps each entry in a deepest node.

## Results

`benchmarks/request_path.py trading-day --rates 15000 --duration-s 20 --seed 731` on 32 cores, alternately, with every reply checked. The changed build also has the [history's tree](history-tree.md).
The host stole between 0.6 and 71 s of CPU time per run, and the p99 follows that figure and not the build.

| Per request | Before | After | After, with staggered builds |
|---|---|---|---|
| Disk, KB | 14.0, 14.0, 14.2 | 9.0, 8.9, 9.1 | 9.0, 9.0, 9.1 |
| Network, KB | 9.5, 9.6, 9.6 | 9.3, 9.1, 9.3 | 9.3, 9.4, 9.4 |
| A coordinator's job threads, µs | 4.3, 3.9, 3.7 | 4.6, 4.8, 4.6 | 4.6, 4.4, 4.2 |
| A replica's thread for object writes, µs | 5.5, 5.1, 4.8 | 5.7, 5.9, 5.6 | 5.4, 5.2, 4.9 |
| A coordinator's thread for the agreement log, µs | 2.8, 2.9, 3.0 | 3.0, 2.5, 3.0 | 2.9, 3.0, 3.1 |
| p99 in ms (stolen time in s) | 91 (26), 75 (13), 58 (2) | 74 (15), 107 (71), 74 (13) | 84 (19), 62 (3), 53 (0.6) |

So the disk takes 36% less, and a replica about 1 µs more. The targets of half the bytes and of 3.5 µs are missed. The workers send only about 2 KB of the network's bytes.

**Staggered builds** start each replica's checkpoint job 3 µs per request after the previous replica's, within half of the interval. At equal stolen time they gained nothing, and they delay
each certificate by up to a third of a second. A request needs f + 1 particular replicas, so it meets a job more often when the jobs do not coincide. The commit
"Stagger the replicas' checkpoint builds" has them, and the next one reverts it.

**The agreement log** can have [its own device](../docs/operations.md). On a shared one, the only change is that fewer bulk bytes precede its syncs. The longest sync of a run was 12 to 32 ms before, and 24 ms after.

## Next

1. Fetch only the leaf that a key needs, with the node's page digests. With a day's keys, a node is in no cache and has about 40 KB, which will exceed all other traffic.
2. Store a history record's request only once while it is also in the agreement log, or omit the client's public key, which the registry has. The two logs are now 70% of the disk's bytes.
3. Write the agreement log in units of the device's sector instead of 4 KiB.
