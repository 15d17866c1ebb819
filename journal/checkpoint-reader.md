# Reading a checkpoint and the history from replicas that may lie

**Problem.** Backup, export and the benchmark read a whole checkpoint, in order and in bounded memory, while three replicas
lie, stall or offer old state. With an ordered window, one stalled request blocks all behind it.

**Sources.** A fixed timeout was rejected on paper: a liar that answers just inside it sets the rate. Instead each request goes
to the replica with the least expected delay (average latency times open requests), and a second replica is asked after
250 ms. Failures and lost races raise a replica's latency. One mechanism serves partitions, objects and history files.

Measured with `selex backup` on 4 GB, ten replicas, data and output on tmpfs, one run each. The machine's load average was
about 30 from other work, which explains more of the spread than the faults do: the faulty runs are the faster ones.

| Three replicas | Other traffic | Time | Peak memory |
|---|---|---|---|
| correct | none | 9.8 s (7.7 s to ext4) | 162 MB |
| correct | 300 requests/s | 13.9 s | 147 MB |
| wrong or trickling bytes, wrong results | 300 requests/s | 10.8 s | 177 MB |
| withholding | ending or none | 5.3 s | 182 MB |
| slow | none | 4.0 s | 158 MB |

400 MB took 0.5 to 1.4 s and 137 to 184 MB, so memory does not follow the size. I did not tune further.

**Trust across replacements.** A certificate that is valid under its own manifest's membership proves nothing, since a liar
chooses that membership (a test does this). Requiring 2f + 1 votes of the known membership fails after one replacement. The
rule is f + 1 votes of the known membership, and a complete certificate under the manifest's. It spans f replacements, and
assumes that at most f keys of the known membership are in the wrong hands, replaced ones included.

**Archive files** are written whole and renamed, one per checkpoint. Appending to a larger file would save a manifest per
second (up to 174 KB), but needs torn-tail recovery, and a way to undo a liar's records. A gap is declared only when 2f + 1
replicas say that they discarded the record and no other delivers it.

**Re-execution** uses a temporary object store, whose versions remove all dependencies except those on a producer. 7,780
requests on 4 GB took 8 s, including the copy of the backup.
