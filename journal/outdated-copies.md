# Outdated copies on standbys

## The problem

With three faulty replicas, the full-size cluster fetched 400 KB per request, accepted at most 33,300 of 40,000 requests/s, and had no
stable checkpoint for 50 s. A substitute fetched and wrote each object whole. A count on generated traffic showed that with four copies, no
schedule gets below 236 KB.

An earlier model compared these at the full size, with three replicas down:

| Copies | Saturated | KB fetched | KB written; without a fault |
|---|---|---|---|
| Four | 41,200/s | 265 | 81; 9 |
| Seven, all current | 49,600/s | 103 | 11; 16 |
| Seven, of which three are outdated by 2% to 10% | 48,800 to 47,900/s | 112 to 126 | 13 to 20; 9 |

The last keeps f + 1 maintainers and most of the gain, and was built.

## Decisions

**The count is replicated,** since selection depends on it. A local setting would let the selector prefer replicas that have no copies.

**Pruning names only a sequence.** It used to name each object's stable version, and delete everything older, which would delete the
copies. Excepting standby buckets would have kept every version that a standby ever claimed. Now each store keeps its newest version up to the
sequence. That removed the coordinator's lists of versions to prune and their repetition after a restart. A returning maintainer also
gains: its bases used to be pruned just before its repair.

**A claim verifies the pages that it reuses.** The store shares pages by digest, without reading them. A version that a standby computed
from its cache could thus inherit a damaged page, and damage to outdated copies must not count among the f faults. A marker per stored
version would spare repeated reads, but needs a new format. Instead every job outside a replica's own buckets compares the reused pages with those in memory.

**A standby replaces a demoted maintainer at once,** in the maintainers' lane. The substitutes' delay of 4 s and their budget exist
because whole objects are costly. They still apply to a bucket whose copies are not known to be complete.

**A full disk deletes all of a worker's copies at once.** Buckets are interleaved in the segments. Freeing 43% of each moves 1.3 bytes per freed byte,
and freeing 5% would move 19. The copies then return bucket by bucket while there is space. The reserve follows the store's size and not the
file system's, so a small cluster on a large, nearly full disk keeps its copies.

## Results

Simulated, one seed: `load slice --divisor 1 --rate 4000 --fault three-faulty --standbys N`, with the new selection rules in both columns.
The CPU time at each end of a fetch was raised from 1 to 12 ns per byte for these runs, as on the real machines. Triples are successive 10 s.

| | No standbys | Three |
|---|---|---|
| No fault: KB fetched; p99 | 111; 50 ms | 61; 43 ms |
| Three faulty: KB fetched | 354, 300, 262 | 81, 79, 73 |
| p99 in ms | 133, 83, 71 | 73, 53, 50 |
| MB/s written per replica (6.5 without a fault) | 17, 66, 38 | 8.7, 8.7, 8.7 |
| Greatest age of the stable checkpoint in s | 9.0, 10.0, 9.3 | 3.6, 1.6, 1.5 |

The copies and the immediate replacement were not measured apart.

**A wrong guess:** a refill at 200 MB/s would take the wiped replica's cores, so repair should slow down while executions queue.
With `--fault wipe`, the p99 was at most 55 ms at 200 MB/s and 54 ms at 50 MB/s, and the former had refilled 93% of the buckets after 40 s. Not built.

## Planted bugs

| Bug | Found by |
|---|---|
| A standby claims a present version without reading it | two scenarios |
| It patches an outdated copy without reading it | random seeds |
| It writes from memory without reading the reused pages | four scenarios, random seeds |
| A full disk deletes claimed versions | a scenario, random seeds |
| Open jobs are not told of superseded versions | random seeds |

## Limits

A copy is updated only when its standby claims a version. All figures here are for copies that are minutes old. After weeks without a fault, busy
objects may share few pages with theirs, and the standby then writes nearly whole objects outside the substitutes' budget. The periodic job could refresh them at its low rate.
