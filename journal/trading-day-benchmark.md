# Keys in the benchmark

## Problem

The docs tell users to key every write, but no workload had keys or lasted long enough to show growth. So a cost that rose with the number of keys went unseen.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| The duplicate of a keyed write | A new request with the same key. It takes a sequence number that the client does not learn, so each repeat explains one gap | The same signed request: its session would answer, and no key would be looked up |
| Drawing keys | A separate random stream, so that `keyed_share` 0 and 1 send the same requests | The traffic's stream, which would also change users' pinned determinism digests |
| Digests of tables | Not compared. Repeats and the portfolios' digests show a second effect | Replaying them exactly needs each failure's block time and the leaders' hints about full nodes, which clients do not record |
| The state's size over time | From the checker's serial execution | A replica's own figure would count leaked versions as state |
| Leaks in the soak | A seed that leaves one of four replicas running for 50 minutes | Any seed: a replica restarts about every 13 minutes on average |

Duplicates follow within 1.5 s, so the benchmark does not test how long a key is retained.

## Measurements

`trading_day` for 25 s on 32 cores, with ten pinned replicas. These are single runs, and other programs' tests ran at times.
Every request was accepted and checked, without a violation.

| Tables | `keyed_share` | Cores per replica | p50/p99, ms | Fetched, KB per request | Written, KB per request |
|---|---|---|---|---|---|
| 256 per client | 1 | 2.01 | 36/83 | 2.1 | 13.8 |
| 256 per client | 0 | 1.83 | 26/62 | 1.3 | 12.2 |
| [Growing](growing-tables.md) | 1 | 1.88 | 29/80 | 2.1 | 14.2 |
| Growing | 0 | 1.91 | 26/53 | 1.4 | 12.5 |

The keys' CPU time is now below the noise. **The p99 misses 50 ms, with or without keys.** After the first 14 s it was 57 and 51 ms, from the actual send time.

- The guess that the hottest portfolio's chain of writes causes the tail was wrong. Its owner's p99 equalled everyone's: 57 and 52 ms.
- The tail is two bursts per second, in which the median rises from 22 ms to 35-50 ms. A profile shows the job thread building a checkpoint for about 35 ms,
  and half a second later working for 25 ms. All replicas do so at once, on three cores each, and executions fall behind meanwhile.
- One run alternated every 2 s between the default, nice 10 and `SCHED_IDLE` for the job and disk threads, and unpinned execution threads.
  None showed a gain, but other load reached the machine and the p99 exceeded 1 s, so the run decides nothing. No change was kept.

The checker spent about 40% of its CPU time on waking idle threads for short series of writes. Those now run on its own thread.
Deleting the cluster and checking 380,000 requests took 6 to 8 s afterwards, and 10 to 12 s before; the tables changed in between too.

An 8-minute soak with four replicas and one wipe held 405 to 462 MB of memory from the second minute on. From then, disk use rose by 173 MB, of which
134 MB were history, while the state grew by 34 MB.

## The one-hour soak

On `dd64523`, four replicas answered all 3,680,837 requests during 60 faults, and the check of every reply found no violation. From the second minute on, a replica's
largest memory was 405 to 766 MB. Its disk without the history grew from 207 to 777 MB, while the state grew by 331 MB. The CPU time rose from 2.2 to 3.7 cores at
a constant rate, probably because portfolios gain lots. I did not profile that.
