# Incremental backups, and loads of one share

## Problem

A backup was one file with every object, so 400 GB could be taken about once a day. A restore executed everything since: a peak hour is 590,000 core-seconds, or five hours on 32 cores.
Then each of 210 machines read the whole backup and executed the same requests again. The replay's scratch store took every written object whole.

## Options

| Option | Why not, or why |
|---|---|
| A chain of increment directories | Merging rewrites all 400 GB at once, and a worker must open every increment |
| The replicas' object store as the backup | It has diffs within a page and compaction, but also one exclusive lock and one index for all buckets. 200 readers could not each open only their share |
| **One log per bucket** | A bucket is the unit of a worker's share, of a merge (100 MB) and of a repair |

None of the first two was built.

## Design

- An update compares each bucket's table digests with the previous checkpoint's, and then each object's digest with the index. It sends the stored page digests as the base of the
  existing fetch, so replicas need no new code. The response is verified against the certified digest without reading the unchanged pages.
- Files are only appended to, and renaming `checkpoint.bin` commits. That file has all tables, 48 bytes per object, and is the one part of an update that does not follow the changes.
- A bucket is copied at 1.5 to 2 times its live bytes. The threshold varies by bucket, or all would reach it in the same update. A copy verifies what it reads, and fetches damaged objects again.
- Changed pages are stored whole. A diff within the page would need a random read of its base for each page.
- An update that finds an object lost does not commit, since the earlier version and the archive are the only way to rebuild it.
- `restore` executes once, keeps only changed pages in its scratch store, and saves them by bucket. A load takes the digests of other buckets from the tables. The state digest in `genesis.toml` now also covers the rules, which a load no longer derives itself.
- The replay starts each request once its inputs exist, in place of a barrier after each level of dependencies.

**What I overlooked.** Any lease prevented every release of a bucket, and a lease lasts a minute. With an update each minute, no drain would have finished and no substitute freed its space.
A release now waits only for leases that are older than the checkpoint at which the copy became unnecessary.

## Figures

Single runs on a shared 32-core machine with a load average above 120, one disk and loopback. `benchmarks/disaster_recovery.py` had 10,000 portfolios of 200 KB and 500 requests/s of 4 ms, each write with a key.
The restored cluster's replies and final objects matched a serial execution of all 11,117 requests to both clusters. Release 0.4 was not run alternately; its documented backup rate was 230 to 320 MB/s on an idle machine.

| Step | Measured | Roofline |
|---|---|---|
| First backup | 2,014 MB in 4.9 s, with 9.2 s of CPU time | 220 MB/s per core, so 6 cores fill 10 Gbit/s; then the link or the disk |
| First backup of 400,000 portfolios of 2 KB | 41,000 objects/s, 46 µs of CPU time each | One thread starts all fetches, at 7 µs each: 140,000/s |
| Update after 2,500 requests | 3,105 objects, 5.8 MB, 0.27 s. Without changes, 0.19 s | |
| `restore` of 5,177 requests, cold cache | 1.9 s, 22.7 s of CPU time, 924 MB read | The requests themselves take 4.1 of the 4.4 ms |
| `load` of a worker with a quarter of the state, cold cache | It read 425 MB and wrote 419 MB in 0.5 s; another 567 MB in 0.7 s | The disks |
| `load` of a coordinator | It read 2 MB | |

**Extrapolation** to 2 million portfolios, 40,000 requests/s and 200 workers. None of this was run.

1. A minute has about 1.4 million writes. I estimate that they change 2 million objects, with tables and key indexes, and 12 GB. That is 50 s at the measured rate of objects plus 30 s at that of bytes.
   Updates then follow each other at once, and the backup is at most two of them old: 160 s.
2. 160 s of requests take 28,000 core-seconds: 15 minutes on 32 cores, reading 1.3 GB/s. That assumes that all cores are busy; the short run above used 12. Five minutes of requests need 64 cores for the same time.
3. Each worker loads 14 GB, or 18 s at 800 MB/s. Seven replicas store each object, so the backup's storage must serve 2.8 TB: 5 minutes at 10 GB/s, and 15 minutes at 3.1 GB/s.

So 400 GB fit in 30 minutes if the storage serves 3.1 GB/s, and in 20 minutes at 10 GB/s.

## Next

- Run it at the full size. The first backup holds a lease for 16 minutes, and a lease ends after 16 million superseded versions, which the peak rate reaches sooner. `--interval` then continues from the finished buckets, but no test covers that at scale.
- Let the workers load the backup while `restore` executes, and apply the changes afterwards. That hides the shorter of steps 2 and 3.
- Keep earlier checkpoint files. The logs already have their pages until a merge.
