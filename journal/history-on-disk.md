# History on disk

## Problem

Release 0.1 kept 60 s or 128 MiB of history in memory. Killing all replicas under load, or stopping the archiver for 70 s, left a
permanent gap in the archive. One client's 64 KiB commands shrank the history to a second.

## Decisions

**The store only appends, reads and removes; the coordinator has the index.** The alternative was a store that owns its index and
retention. Then the simulator would have tested a model of that logic. Now its model is a map, and retention, gap filling and the
shares run in every seed. The cost is about 130 bytes of memory per chunk of up to 1 MiB. The store uses the journal's frames.

**Gaps are filled backwards.** Forwards, nothing can be verified before the next certificate, so a faulty peer could make a replica
store an unbounded amount. Backwards, the position after the gap is trusted, and each response verifies alone, with no certificate and no
old membership. The same walk decides at a start which chunks on the own disk are right, so nothing has to be truncated after a restart.

**Certificates are stored every 32 MiB and at each epoch,** not each second. A manifest for 2 million objects has 338 KB, which would be
29 GB a day on an idle cluster. An archiver needs them only to bound a step and to follow replacements.

**The default size is a fifth of the free space plus the history's own size,** computed at each write. A fixed share of the disk's capacity
is either unsafe for ten replicas on one disk or useless on a dedicated one. With this rule, k replicas take k / (k + 4) of the space.

**A client's share counts only records that an archiver lacks.** Options:

| Option | Why not |
|---|---|
| Drop the heavy client's records first | The running hash covers whole records, and 0.1's certificates fix that hash |
| A rate per client of size / retention | On a 1 GB limit that is 12 KB/s for all clients together |
| A share of all retained bytes | It throttles a cluster with one busy client forever, though nobody needs its records |

What remains open: without an attached archiver, one client can shorten how far back `selex watch` reaches.

**Outcomes are compared after a restart by fingerprint.** Records reach the disk once per checkpoint, which misses the last second,
the very requests that a restart executes again. Writing records every 20 ms would multiply the index by 50. A log of 12 bytes per
request, without a sync, covers them. It has only certified outcomes: with its own results, one flipped bit would stop a replica at every start.

**`watch` is a query, not a subscription.** A replica keeps no state per connection, and resuming is the same call. The first design
scanned the history once per client: 3,000 firms at 12 MB/s each. Recent chunks are instead described once and cached by recipient.

**Audit and restore use the replicas' `ReplicatedState`.** The earlier audit had its own rules for inputs, and skipped administrative commands.
Logic versions, key tables and companions would each have needed a second implementation.

## Cost

Against the same commit with the history's writes and fingerprints disabled, alternately on a 32-core machine, seeds 8811 and 8812:

| Workload | Without | With |
|---|---|---|
| `peak`, 5,000 portfolios, load 1.0, requests/s | 1,594; 1,564; 1,247 (a contended host) | 1,593; 1,550; 1,563 |
| `many_objects`, 100,000 portfolios, 36,000/s offered, requests/s | 27,674 | 27,095 |

On `peak` the two undisturbed pairs differ by 0.0% and 0.9%. The second row is one run each, so its 2.1% is not a measured cost: in two of three runs of
each variant, every coordinator panicked under that overload, in an overflow of the failure detector's lag estimate that has been fixed since.
The history adds about 0.3 KB of disk writes per request
and replica. Encoding and hashing the records was already part of each checkpoint.
