# A Merkle tree for each chunk of the history

**Problem.** The history's hash was a chain over all records. No record could be hashed before its predecessor, and the proof of one record was every record
up to the next certificate, up to 32 MiB of other firms' requests.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| One tree over the whole history, as in certificate transparency | The shortest proofs. But a position would be up to 64 digests instead of one, in each manifest, index entry and archive |
| One tree per checkpoint | At 200,000 requests/s a checkpoint has 76 chunks. A backfill verifies each chunk by itself, so each would have to carry its path to the root |
| One tree per chunk, and a chain over the roots | **Chosen.** A position stays one digest, and the index, the backfill and the store do not change. A chunk never spans a checkpoint, so below about 2,700 requests/s this is a tree per checkpoint |

A proof has 12 digests for a chunk of 2,700 records, and 36 bytes for each later chunk up to a certificate. Replicas store one every 32 MiB. That is 32 chunks
at high rates, but hours of small chunks in an idle cluster, so a feature that serves proofs should keep the certificates of more checkpoints. A leaf needs no salt, since
its record has a signature that nobody else can compute. A proof does reveal how many records its chunks have.

Where a chunk ends is now part of the root. A chunk is a tree if its last record has revision 4, so a checkpoint that an earlier release has certified keeps its root.
An archive had no chunk boundaries, and so has a new version.

**Cost.** On 600,000 records of `trading_day`, the best of 20 passes on a busy machine: 0.57 µs per record for the tree, and 0.38 µs for the chain. So the tree is
slower on one thread. The chunks are independent, but one job still hashes them in turn: 114 ms per checkpoint at 200,000 requests/s.

## Readers at 200,000 requests/s

The history then grows by 76 MB/s. An archiver that was 603,000 records behind caught up in 1.5 s over loopback, on the same busy machine. It has one query of 1 MiB
in flight, so it needs a round trip below about 10 ms at that rate.

I expected feeds to be limited by describing the changes. That takes only 0.64 µs per record, decoding included. The limits were two constants: scans of 50 MB/s,
and 64 chunks per response, which each of 3,000 watchers gets every 0.6 s. In the component test, with 67 chunks per second and 3,000 watchers 20 s behind:

| Limits | Result in simulated time |
|---|---|
| Both constant | 85 s behind after 150 s |
| Scans and responses at three times the write rate | 32 s behind after 150 s |
| Also as many chunks per response as the scans read between two turns | Caught up after 43 s |

A third of the scans is still wasted, since the cache of 128 MiB holds less than two rounds of turns. No real cluster has run feeds at this rate.

**Next.** Hash each chunk in a job of its own as soon as it is full, which removes the burst at the cut. Keep several of an archiver's queries in flight.
