# Two-level checkpoints and budgets for copies

## The problem

With three faulty replicas the full-size cluster fell to 17,114 requests/s, and with slow disks checkpoints stopped. The simulator
could show neither, because only declared CPU time took time there. It now has disks, links, CPU time per byte and objects of real
sizes (`cargo run --release -p selex-sim --example load`). The figures below are from it, on a quarter of the slice, multiplied by 4
for rates. Objects share their pages, and writes change a short last page that counts as a full one; full pages would take 5 GB a minute.

With the old rules:

| Run | Result |
|---|---|
| Slice, 4,000/s, three down | Held. Writes rose from 6.4 to 53 MB/s per replica (measured on machines: 7 to 60) |
| The same with cold 125 MiB/s disks | 720/s, then 0/s, 20 to 40 s after the start; waits of 34 s |
| One machine, 750/s, 5 MB/s disks, three faulty | 25/s after 20 s, then 0/s; no stable checkpoint for 69 s; waits of 46 s |
| Slice, cold 30 MiB/s disks | 780 to 1,130/s; no stable checkpoint in 40 s |

A checkpoint that was 400 ms late made substitutes copy, and the third step made every replica copy. Only six checkpoints were
kept, so slow disks finished ones that had been given up. Admission stopped after 12 s of work.

## Options

**A. The certified checkpoint as the restart point,** with the history on disk carrying durability and a stable one every 10 to
30 s. It frees stored requests each second. It also needs two sets of tables on disk, an index from objects to their writes,
rebuilds that read the history, a state sync that fetches the history before the replica votes, and stable certificates in the order.
Its gain is memory alone. The replay time after a power loss must be limited to about a minute anyway, which is 2.4 million requests
or 3 GB at the full rate. Not built.

**B. The stable checkpoint stays the only restart point,** and the agreement log carries durability, as it always did for one second.
No format, state sync or safety argument changes. Chosen. Its costs: those 3 GB in the worst case, and a returning replica must get
receipts for everything since the stable checkpoint.

**A fixed interval of 10 to 30 s** would make backups and restarts slower on healthy disks, for little: at a Zipf exponent of 0.6, most
objects are written once in that time. Replicas instead write every checkpoint that their disks keep up with. Nested alignments let
them thin the checkpoints out without agreeing on a rate.

**Substitutes that store only changed pages** would cut their bytes 25 times. It needs partial versions in the store, and holders that
keep superseded bases. Not built, so the writes with three replicas down remain about 7 times the fault-free rate. A longer delay only
postpones them: after a minute the substitutes copy whole buckets anyway.

## Results

| Run | Before | After |
|---|---|---|
| Slice, 4,000/s, three down, cold 125 MiB/s | 0/s for 20 of 80 s; waits of 34 s | 4,000/s after the first 10 s; waits up to 3.9 s while the caches are cold, then p99 110 ms |
| One machine, slow disks, three faulty | 0/s | 750/s, p99 25 ms; the stable checkpoint advances, up to 57 s behind |
| Slice, three faulty, 7,500/s and 14,000/s offered | not run | 6,440 to 6,620/s at both |
| Slice, 6,000/s, three down | held, p99 105 ms | the same |
| Slice, wiped replica at 4,000/s | refilled in under 30 s, p99 99 ms | in 31 s, p99 96 ms |
| Slice, cold 30 MiB/s | no stable checkpoint | none either until admission's window followed the delay; then at most 16 s old, at 600 to 740/s |

These changes were measured together, apart from the two below. The higher limit alone would have moved the stop from 12 to 60 s of work.

## What failed

- **Expiry by alignment alone.** A checkpoint was kept for four times its alignment. Copies took over four times their interval, so
  each expired unfinished. The oldest one that substitutes work on now stays.
- **Versions in memory first.** Later checkpoints' versions were in memory and took the write budget, while the first one's fetches
  waited. No checkpoint became stable in 60 s. With fetches first, one did after 28 s.
- **Steps that forgot the write time.** A step without jobs reset the delay to 400 ms, and slow disks made 5 of 6 other replicas copy.
- **A long backlog after a power loss stopped the cluster for good.** The newest requests were not late, so they reached the workers
  first and took all memory for inputs, while they waited for older ones. The rule that the first task is always admitted did not help,
  since a waiting shared write ranked first. Later tasks now return to the backlog. The timers' scan was also spaced by the whole
  backlog, although it visits only its head. With one second between checkpoints, neither had shown.
- **Counting workers before declaring an object lost.** A random seed added one worker while the holder was down, the count was right,
  and a request failed that another replica had executed. Each configured or joined worker must now answer.

## Planted bugs

Each was planted alone, and the scenarios and the 60 random seeds of the test suite were run.

| Bug | Found by |
|---|---|
| A claim does not wait for the job that it continues | random seeds, and the power-loss and wipe scenarios |
| A span continues an earlier job after its bucket was invalidated | random seeds |
| A bucket without changes in the last 20 requests counts as unchanged | random seeds and scenarios |
| Blocks are pruned up to the applied height | random seeds and scenarios |

## Lost objects

An ordered command by an administrator was the alternative. Checkpoints would stop until someone acts, and a mistyped object would race
with normal executions. A statement by all n replicas cannot be wrong within f faults, and needs no one.

## Reads

An object took 27 read calls, and readahead doubled the device's bytes. One `preadv` for each run of neighboring pages, with readahead
off, reads 200 KB in one call. After a start, a thread reads up to `cache_bytes` of the segments while no load is pending. It warms the
page cache and not the worker's own, which would cost a hash per byte and fill that cache with objects that no request named.
