# Operations on real processes

Drains, dead workers, sites and long backups had been simulated or not run at all. This entry has what running them showed.

## A bucket without a holder

When the last holder dies under load, two kinds of request remain. Some are ordered and have no outcome, so no root can be computed. Others were
accepted, but only the missing workers had their outputs, so no checkpoint is stable. Workers kept every later output in memory. With objects of 2 MB,
the simulated backlog reached 70% after 871 writes. The limit on the replay time also closed admission at the moment when a holder returned.

| Option | Verdict |
|---|---|
| A block decides that a request without a result has no effect | It needs the votes of all replicas, since f absent ones and one liar may have answered. So it fails after the loss of a site, and if one executor answered before it died. It does nothing for the accepted writes |
| A checkpoint carries the unfinished requests | The complete solution, and not built. It must also carry their inputs, such as old prices, and the requests that produced those. Returning holders must not prune the bases. The history, feeds, audits and sessions need outcomes that arrive late |
| **Checkpoints wait, and maintainers write ahead of them** | Chosen. No vote claims these writes, so no safety argument or format changes, whatever the faults |

Each replica writes the versions of each cut, and releases its outputs one cut later. Once a holder returns, the checkpoints find their versions on disk.

What remains: a coordinator keeps the stored requests in memory, and archives and feeds wait. The next step is to move certified blocks to disk, or the second option.

An earlier run had blamed stopped checkpoints for a median wait of 7 s beside four dead workers. Its checkpoints had not stopped. It wrote 1,000 portfolios in turn, and a write within 1,024 requests of the
previous one stays with its maintainers at any load, which overloaded the replicas with half their workers. With 5,000 portfolios, the median was 0.2 s instead of 7.7 s. At low rates, that distance should be a time.

### Five minutes on real processes

The first full run, at 4,000 requests/s on an overloaded machine, accepted nothing for a minute after the holder's return. A later one at 15,000/s stopped after 110 s.
All causes below but the last were reproduced in the simulator: four replicas with two workers each, 5,000 keyed requests/s of 1 ms, 12% transfers, 8 of 256 buckets without a holder, and 14% of the traffic on one object. These are single runs.

| Cause | Change | Effect |
|---|---|---|
| Blocked requests left the window, so the pooled ones for the same objects were ordered. Each blocked all objects that it wrote | Admission refuses those first | 2,350 blocked requests became 1,100, and 40% refusals became 34% |
| A version that only the failed workers had was noticed after 2 s, in which its successors blocked further objects. That never ended, since each idle one is found on its first use | The monitor derives these *stranded* versions from the producers | 1,100 became about 200. Refusals were 7%, and 24% once the busiest object was blocked too. They no longer rose |
| The update of the blocked objects every 100 ms | Tried: every tick while they grow | None; removed |
| After the return, the late outputs were released before a checkpoint had written them. Their rebuild needs versions between two cuts, so it doubles through the whole outage | Releases wait for a stable checkpoint that has them | 8,219 replays became 151. One later run still had 1,825, for an unknown reason |
| Each blocked task kept its share of the worker's 96 MB for inputs, so a few hundred stopped all later tasks | A task without progress for 3 s stops counting | A unit test shows it. That it ended the run at 15,000/s is inferred from the code, since that run kept no workers' state |

Refusals still exceed the buckets' share, because an ordered transfer from a blocked object blocks its other object for the whole outage.

A coordinator grew by 2.8 KB per request at 15,000/s, of which 1.4 KB were counted. A heap profile showed the rest in the log's entries, the descriptors, the outcomes, the block's copy of each request, and each cut's
client records. They now count, as 2.5 KB, and the limit is the setting `stored_request_bytes`. Moving the requests to disk was not attempted: eight components index the log, and a rebuild may need any of its entries.

## Leases

A drain beside a continuous backup failed: a finished update's lease lasted another minute, and the drain's timeout is 10 s. A backup now releases its lease, and that drain took 2.5 s.

A first backup at the peak rate needs more superseded versions than replicas keep. They now say when a lease has used half of that. The backup then continues at a later checkpoint, and
repeats its pass over the buckets until one fits, or until passes no longer halve. My first version moved after a fixed time, which would have tripled each update of 80 s. Only a mock cluster tests this.

## Drains of workers

A drain changed the worker's announcement, so all peers closed their links to it, and the status counted its whole replica as faulty until they dialed again.
Links now depend only on the key and the address. A new worker also gives its peers a second to dial before it reports that it is unreachable.

## Restarts of a coordinator

A drained replica still hedged when it was next in rank, and did not avoid itself in its own blocks. SIGTERM had no handler, and now drains for 0.3 s. In the rolling upgrade, nearly all
waits over 200 ms followed the start of a coordinator, and the `reply` stage had a p99 of 283 ms. So a restarted coordinator drains for one more second, while clients reconnect.

## Sites

After the loss of a site, the f suspects were its replicas, so the distant one executed again. Replicas with spare capacity now suspect f besides the demoted ones. Simulated with one-way delays of 2 and 25 ms:

| | p99 without a near site |
|---|---|
| Before, at 750 requests/s | 230 ms |
| Now, at 300 requests/s | 182 ms |
| The same, with slots that alternate between the sites; each 2 s | 129 to 166 ms |

The rest is agreement. Each skipped leader costs a round trip to the distant replica, so three in a row left a gap of 122 ms between two blocks. Removing demoted replicas from the rotation would avoid that.

A client chose its entry replica at random, so a tenth of the clients sent through the distant one. Each now keeps the shortest round trip to each replica, and leaves an entry replica that is 15 ms above the median.
The first seconds of a run are still slow. Clients that have just connected probably have only samples from the burst of connections.

## Figures of release 0.5

Single runs on a virtual machine with 32 cores. No run had a violation. The runs marked † are of commit `2a8881aa`, and the others have the changes above, except the one to the workers' bound on inputs.
The host withheld about 200 core-seconds in the first and in the third.

| Command | Result |
|---|---|
| † `rolling_upgrade.py --rollback-count 1 --seed 4501` | No failed call in 178,800, all checked; longest wait 344 ms. The archive of both builds passed its audit |
| `workers.py maintenance --portfolio-count 5000 --duration-s 35 --seed 4513` | No failed call in 38,162, all checked; longest wait 278 ms; always f + 1 holders |
| † `workloads/dead_workers.toml`, `--workers 3`, 10,000 portfolios, `--seed 4503 --shard 0/2` | No failed call, p99 62 ms, longest wait 127 ms, each repair in 5 to 6 s |
| † `workloads/sites.toml`, 5,000 portfolios, `--seed 4502` | p99 100 ms, and 52 to 79 ms in each second after the second. Without a site 213 ms; longest wait 480 ms |
| The same with `--seed 4512 --shard 0/2` | p99 58 ms, and 33 to 41 ms in 13 of the 14 seconds from the sixth on. Without a site 143 ms, or 135 ms from 2 s on; longest wait 281 ms |
| The same with round trips of 4 and 50 ms, and phases of 10 and 15 s | p99 78 ms. Without a site 255 ms; longest wait 364 ms |
| † `workloads/restart.toml`, `--replicas 4 --workers 1 --no-pin --seed 4504 --shard 0/64` | Longest wait 4.77 s with 15 million portfolios |
| `workers.py outage --workload trading_day --portfolio-count 500000 --rate 15000 --duration-s 330 --settings stored_request_bytes=20000000000` | With 78 buckets without a holder, 12,000/s were accepted with a p99 of 35 to 46 ms. All requests stopped after 110 s, so no reply was checked |

| † `disaster_recovery.py --rate 2000` | 4 GB, `--duration-s 8` | 16 GB, `--duration-s 24 --interval-s 10` |
|---|---|---|
| An update of the backup | 10,453 objects in 0.45 s | 24,567 objects in 0.43 s |
| `restore`, cold cache | 16,323 requests in 3.6 s, 4.5 ms of CPU time each | 47,762 requests in 8.4 s, 4.4 ms each |
| `load` of a worker, cold cache | 1.0 GB in 1.0 s | 4.2 GB in 3.4 s |
| Replies checked | 36,090 | 99,829 |

With all changes, `workers.py outage --workload trading_day --portfolio-count 100000 --rate 1500 --duration-s 325 --seed 4521` ran the five minutes, in a development build on an overloaded machine.
With 23 buckets without a holder, 6.5% of the calls failed, and 466,264 replies were checked without a violation. The accepted rate stayed near 1,400/s, and a coordinator grew from 244 to 1,722 MB, of which the limit counted 1,200.
Checkpoints caught up 13 s after the return, and the longest wait was 1.5 s. The run had 37,331 replays, whose cause is unknown. The run at 15,000/s has not been repeated.

A load is linear in the worker's share, and a restore in its requests: 5,700/s on 32 cores, with 25 of them busy. Extrapolated to 400 GB, each worker loads its 14 GB in 14 s if the backup's storage keeps up, which
takes [5 to 15 minutes](incremental-backups.md) in all. Five minutes at 40,000 requests/s take 35 minutes on this machine, so 30 minutes need about 64 cores and 10 GB/s. The expected age of a continuous backup, 160 s, takes 19 minutes.

The runbook for `keys =` worked as written. `systemd-analyze verify` accepts the unit, and its processes ran with its variables; systemd itself was not running. Only the refusals of `selex abort` were tried by hand.

## Earlier figures

Single runs on an otherwise idle virtual machine with 32 cores. No run had a violation. They precede the drain after a start, and the rebuilt request path.

| Command | Result |
|---|---|
| `workloads/dead_workers.toml`, `--workers 3`, 10,000 portfolios | No failed call, p99 26 ms, longest wait 46 ms |
| `workloads/sites.toml`, 5,000 portfolios | p99 42 ms. Without a site 144 ms, or 123 ms from 2 s on; longest wait 266 ms |
| The same with round trips of 4 and 50 ms | p99 62 ms. Without a site 373 ms, or 262 ms from 2 s on; longest wait 535 ms |
| `workloads/restart.toml`, 20 million portfolios, four replicas with one worker each, a 128th checked | Longest wait 6.3 s. That included killing the eight processes one after another |
| `rolling_upgrade.py --rollback-count 1`, before the drain after a start | No failed call, longest wait 473 ms. The archive of both builds passed its audit |
| The same with `--no-drain --force --seed 2` | No failed call, longest wait 416 ms, and no unexplained sequence number |

`workers.py` ran only on an overloaded shared machine. With 42 of 1,024 buckets without a holder for 35 s at 2,000 requests/s, 6% of the requests were refused, and checkpoints caught up 4 s after a holder's start.
A run at 3,000 requests/s, beside a compiler, fell to waits of 2 s after 25 s, and accepted nothing for 10 s after the return.

On that machine, `disaster_recovery.py --portfolio-count 15000 --rate 500 --duration-s 12` backed up 3 GB at 511 MB/s. Its restore took 4.5 ms of CPU time for each of 6,256 requests,
and workers loaded 730 to 800 MB/s. Those rates match the run of 2 GB, so 400 GB remains an extrapolation.
