# A start on all cores

## Problem

After a restart of all replicas with 15 million portfolios, the longest wait was 29 s. With 4 million, four replicas and one worker each, the logs showed where the time went: the coordinator started after 0.65 s,
and the worker joined after 4.4 s. Agreement's restart rule takes 1 s, and runs while the worker opens its store. The inventories' jobs run in the background.

| Process | Profile of the start, on one thread |
|---|---|
| Worker | 47% first touch of memory, 21% checking and summing extents in hash order, 7% the hash map, 7% decoding, 5% digests. It then sorted all objects into one tree |
| Coordinator | 68% first touch of memory, since the journal was copied three times. 16% SHA-256, since each table was hashed twice |

## Options

| Option | Result |
|---|---|
| Load each bucket on its first use | Not built. The segments' live bytes need all buckets before any deletion, and the first requests touch most buckets within a second anyway |
| An index on disk that is mapped | Not built. It is a new format, and a start could no longer verify the whole journal as the device has it |
| **The same work on all cores** | No format changes, and every frame's checksum and the checkpoint's root are still verified |

A journal is read in parallel with direct I/O. Frames are decoded in parallel, and each range of buckets applies its records to its own trees, so the index is now one tree per bucket.
A checkpoint's frames are decoded without copies, and each pair of tables is rebuilt, hashed once and indexed on its own. The pool's threads end after the start, because the allocator would not reuse idle threads' memory.
Touching the cache's memory in advance could take 2 s per GiB, or 24 s for 12 GB. It now ends after 1 s; what that costs a large cache's first minute is not measured.

## Figures

`workloads/restart.toml` with 4 million portfolios, four replicas with one worker each and shared connections. The runs alternated on a shared 32-core machine with a load average of 85 to 275, so the processes had only a few cores.
A sixteenth of the replies and objects was checked, without a violation.

| | Before | After |
|---|---|---|
| Longest wait, s | 9.0, 20.7, 11.2 | 6.0, 12.4, 6.1 |
| One replica alone at a load average of 60, one run: the coordinator starts; its worker joins, s | 0.64; 4.6 | 0.21; 1.7 |

Opening a store took 0.8 µs of CPU time per object. Two of its passes were merged after these runs, and that gain is not measured by itself.

With 15 million portfolios on an otherwise idle 32-core virtual machine, all eight processes restarting at once, and a 32nd of the replies and objects checked without a violation:

| Connections | Longest wait, s (target 5) | The coordinator starts; its worker joins, s | The cores' wait for the host, s |
|---|---|---|---|
| Separate | 5.06 | 2.1; 4.4 | 9 |
| Shared | 4.84 | 2.0; 4.2 | 1 |
| Separate | 7.83 | 2.1; 5.9 | 160 |
| Separate | no report: my time limit ended its check | 2.1; 4.9 | 27 |

A coordinator used 1.9 GB and a worker 3.4 GB. The old version was not run at this size. A run with 20 million did not take place: `init` exceeded my limit of 130 s, beside that of 15 million, which took 127 s.

## Next

The index takes about 200 bytes and two allocations per object, and touching that memory is half of a start. A packed array per bucket would shrink both.
