# Writing bulk data in small chunks

**Problem.** On virtual machines at 40,000 requests/s, a coordinator's job thread spent about 250 ms per checkpoint in the kernel, and the
agreement log's syncs and the network then stalled for 50 to 250 ms on all replicas. A save was one `write` of tens of megabytes and one sync.

**Options.** A C program appended and synced 40 MiB, six times per option in turn. Another thread made a 4 KiB `O_DIRECT | O_DSYNC` write
every millisecond, like the agreement log. The virtual machine (ext4 without a journal, `discard`) also ran unrelated builds. Times are in ms.

| Option | Duration | CPU | Longest log write |
|---|---|---|---|
| No bulk write | | | 1.5-4.3 |
| One write | 152-193 | 135-175 | 17-26 |
| 512 KiB chunks with `sync_file_range` | 38-80 | 18-23 | 1.3-3.2, once 15 |
| The same, evicting each written chunk | 39-45 | 20-24 | 1.4-4.2 |
| The same, with a sync every 2 MiB | 43-61 | 22-25 | 1.7-4.6 |
| 512 KiB chunks with `O_DIRECT` | 46-57 | 7-10 | 1.7-3.7 |

We expected eviction to save the CPU time, but small writes alone do. Probably a large write gets large folios, which the host has yet to map.

**Choice.** Chunks with `sync_file_range`: wait for the previous chunk, then start this one. Journals and the history evict their chunks, so they
do not grow the page cache; the cost is that a restart and the archiver read them from the disk. Page segments stay cached, and the bulk loader
writes them as before. `O_DIRECT` would save 12 ms more of CPU, but needs aligned buffers and padded or rewritten tails. A frame is now serialized
twice, for its checksum and into the file, instead of into a buffer of its size. Every sync remains.

`CheckpointStore::save` of 40 MB, in three alternating runs of seven saves (optimization level 1, the system allocator):

| | Median duration | Mean kernel CPU | Longest log write, median save | The same, worst save |
|---|---|---|---|---|
| Before | 188, 107, 218 | 138, 102, 140 | 16.3, 13.6, 19.9 | 19.7, 17.9, 21.3 |
| Chunks | 45, 55, 45 | 32, 32, 31 | 1.2, 2.4, 1.2 | 13.7, 9.8, 13.6 |

A bulk load of 614 MB took 399, 398 and 530 ms before, and 378, 550 and 505 ms after.

**Removals.** Unlinking 240 MiB delayed a log write by 8 to 11 ms. Truncating the unlinked file in steps of 8 MiB made that 3 to 6 ms, and a sync
after each step gained nothing. The stores now remove files so. In three more alternating runs, the worst save's longest log write fell from
9.0, 13.6 and 9.2 ms to 8.6, 5.3 and 5.4 ms.

**Not done.** A changed client table is still saved whole, since saving only its changes needs a new format.
