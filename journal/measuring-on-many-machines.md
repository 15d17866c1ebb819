# Measuring on many machines

The coordinator's limit shows only with 200 workers, and the full size costs 28 core-hours a minute. A run needed one command per role, a start time chosen
by hand, copies of each generator's files, and a check of every reply before its first combined figure. Kills and wipes had to be timed by hand.

## Executions that sleep

| Option | Result |
|---|---|
| A workload without cost | Short requests skip speculation, so the coordinator takes another path |
| An environment variable that the service reads, as in the first experiments | Replies depend on each process's environment, and so does the checker |
| **The cluster's settings have no filler iterations, and workers sleep for the declared cost** | Chosen. Replies depend only on replicated state, and no format changes |

The weakness of this choice is a cluster without filler whose workers do not sleep either: its requests are nearly free. So the workers count their sleeping
executions, the report's label comes from that counter, and a run with `cost.sleep` and a count of 0 fails.

## One command on each machine

The first generator waits for health and hands out the start time. Each machine then injects its own faults, and sends its files back. The merge has a mode without
the check, which is a separate step over all runs since the state was loaded.

On seven virtual machines, with ten replicas and 2 million portfolios of 3 KB, one eighth of 75,315 replies and 252,750 final objects were checked in 5.5 s.
The run's files took 19 MB.

**What failed.** Machines without a part in a run returned at once. In a sequence of commands they went on to stop their processes while the generators were still
waiting to start, and six of seven runs in such sequences were lost. With `--all-machines`, each machine waits for the end of the run.

## Does the load generator limit the figures?

Pairs are p50/p99 in ms. These are single runs of release 0.2 with sleeping executions.

| Machines | Replicas | Rate per process | Cores: client thread; all others | Send delay | Wait |
|---|---|---|---|---|---|
| Generators on 4-core virtual machines | 10 | 1,250/s | 0.29 to 0.34; 0.07 to 0.09 | 0.3/1.8 | overloaded |
| The same | 4 | 20,000/s | 0.72; 0.50 | 0.6/12.1 | 250/367, 36% polled |
| One machine with a load average of 100 | 4 | 20,000/s | 0.36; 0.37, and 0.56; 0.43 | 1.1/9.0 and 0.5/4.3 | 156/264 and 536/2,432 |
| The same, four processes | 4 | 5,000/s | 0.19; 0.15, and 0.16; 0.15 | 0.7/8.6 and 0.8/12.9 | 71/147 and 115/234 |

One process offers 20,000/s in full, but it is not shown to be neutral there. Its send delay had a p99 of 12 ms, and waits were longer with one process than with
four in both pairs, though that machine was too busy to resolve the cause. The same comparison on quiet machines was among the lost runs. So the setups use six processes,
which is 6,700/s each at 40,000/s, and every summary prints the send delay and the generators' CPU time.

## Slow and missing machines, and the time table

At the full size, one run waited for seven failed machines until its timeout, and the table of [where the time goes](time-profile-of-release-0.5.md) needed a sampler that the project did not have.

| Option | Result |
|---|---|
| A daemon on each machine that samples every second | It needs its own start, and its files must be copied before any figure is known |
| The first generator scrapes every process | Its queries cross the congested network, and it sees no steal time or packets |
| **Each machine of a run samples itself at the end of each phase** | Chosen. The samples return with the run's other files, so the summary has the table at once |

A step may now lack a tenth of the machines. The next step waits for those only for 1 s, and a late machine waits in the listen queue until the step ends.
With 36 network namespaces as machines, a run with one worker and one generator cut off began after 5 s of waiting, and its replies passed the check.

## Packets on one machine

`benchmarks/packets.py` counts with `tc` filters on the TCP flags, in place of a capture and a patched client. For release 0.5 without faults, it gave 5.3/5.0 to 5.6/5.1 packets per request, out/in, where a capture had given 5.3/5.0.

**The lasting fall of the accepted rate needs the peers' packets in the queues.** These are single runs of release 0.5 at 800 requests/s, on six cores of a busy machine. One replica is killed and two lie from second 8 on.

| Queues | Limit, packets/s | Accepted per second: without faults; then for 5, 10 and 10 s | Mean wait in the last phase, ms |
|---|---|---|---|
| Clients only, two runs | 620 | All; then 675 and 682 for 3 s, 794 and 778 for 10 s | 1,136 and 791 |
| With `--limit-peers` | 2,400 | 794; 796, 806, 748 | 684 |
| | 2,000 | 764; 484, 540, 810. And 764; 683, 788, 759 | 4,789 and 1,034 |
| | 1,800 | 811; 470, 523, 529. And 554; 278, 199, 42 | 8,916 and 30,347 |
| | 1,200 | 50; 37, 20, 4 | 69,384 |

The first run at 1,800 resembles the 136 machines, with 65% accepted and 12 packets per offered request. But peers send most of the queued packets here, and a quarter there. So the recipe shows the collapse, and does not predict its threshold.
