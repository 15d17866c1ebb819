# The object store: an own page log, not fjall or redb

**Problem.** A worker stores about 300 versions a second that each change one to three 8 KiB pages, and has about 0.02
core for it. Ten stores share a disk with consensus syncs, so written bytes matter too.

**Method.** One round stands for one second: the writes, one sync, deleting the superseded pages, and the loads. Objects
were chosen uniformly, which is the worst case for compaction. The data was in the page cache. One run each, on a 32-core
virtual machine (ext4) that other builds were using, so CPU times are good to perhaps 20%.

- (a) 8,000 objects of 25 pages; 300 writes (4.9 MB) and 300 loads per round.
- (b) 800,000 objects of 1 KB; 4,000 writes (4.1 MB) and 6,000 loads per round.

The libraries got one key per page version and no version records, and hashed nothing, which favors them. Both ran 200
rounds, untuned except as named: fjall 3.1.14 with key-value separation and no compression; redb 3.1.3 with a 128 MB
cache (5.0.1 exists and was not measured). The page log ran 400 and 300 rounds, long enough for compaction to be running,
with `cargo run --release -p selex-store --example measure_store`. Its loads include BLAKE3 verification, and its written
bytes are its own counter, without file system metadata; the libraries' are from `/proc/self/io`.

| Load | Store | CPU per round | of which loads | One load | Written per round | Disk / live | Open |
|---|---|---|---|---|---|---|---|
| (a) | fjall | 227 ms | about 196 ms | 652 µs | 11.1 MB | 1.5 | 66 ms |
| (a) | redb | 100 ms | about 59 ms | 196 µs | 13.0 MB | 2.0 | 1 ms |
| (a) | page log | 44 ms | 34 ms | 114 µs | 8.6 MB | 1.5 | 46 ms |
| (b) | fjall | 468 ms | about 410 ms | 68 µs | 9.9 MB | 1.9 | 183 ms |
| (b) | redb | 388 ms | about 51 ms | 8.5 µs | 62.1 MB | 2.2 | 1 ms |
| (b) | page log | 118 ms | 54 ms | 9.0 µs | 8.8 MB | 1.7 | 1.08 s |

Loading 1.6 GB of initial state wrote 3.2 GB with fjall and 3.3 GB with redb, at about 10 s of CPU each. The page log writes
each page once. With 50,000 objects of 200 KB it opens in 195 ms and the process peaks at 123 MB; (b) peaks at 253 MB.

**Decision.** Writes alone cost the libraries 31 and 41 ms on (a), over the budget, against 9.7 ms. fjall's loads are six
to eight times slower, and redb writes 15 times its payload on (b). I wrote the page log while the library runs were still
going, so this table confirms the choice rather than preceding it. The price is about 1,300 lines, and an index in memory.

**Misses.** With 300 loads a second the page log takes 0.044 core, not 0.02; a load is 25 reads and hashes. The bulk loader
reached 280 to 435 MB/s, where `dd` with `fsync` reached 287 MB/s on the same busy disk, so 16 GB takes 40 to 60 s there.

**Designs that I rejected without measuring.**

- Fixed page slots with a free list need no compaction, but turn each sync into 600 random writes, and make 1 KB objects
  share disk blocks, where a torn write can damage a synced neighbor.
- Records inside the segments need one sync instead of two, but then a deletion record must outlive every older segment, or
  compaction must go oldest first and copy all cold data. A separate journal lets compaction take the sparsest segment.

## Checkpoints

The same journal stores checkpoints: changed rows per save, and a rewrite that is spread over many saves. With 2 million
objects and 10,000 changed rows per save, over 420 saves: 0.80 MB per save on average and 1.46 MB at most (a full image is
96 MB), and a load takes 0.7 to 0.9 s. A save took 37 ms of CPU when rows were decoded for comparison, and 28 ms when
they are compared as bytes. Passing the changed rows in would remove the rest, at the cost of a second source of truth.
