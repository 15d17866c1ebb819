# The rig on separate machines

## The first question

On 32 cores, the load generator and four replicas saturate the machine near 50,000 requests/s, so no thread's own limit shows. Which limit comes first when each of ten
coordinators has eight cores to itself: a serial thread, the signatures, the workers or the network? That decides where the redesign must go.
The smallest cluster that answers it has 10 coordinators, 10 machines of workers and 4 of load generators, each with eight cores.

87e3f8b4 saturated at 70,000 to 90,000 requests/s with shared connections, in single runs whose replies were not checked. At 95,000/s, a coordinator spent 11 µs per request on signatures, 6.4 on tracking, 6.3 on ordering and 3.6 each on jobs and agreement.
Ordering rose to 9 to 11 µs once a backlog formed. A worker's protocol thread took 65 µs per execution. The jobs were starved on their one core, so checkpoints aged to 8 s and replicas were demoted without a fault.
With separate connections, the four generators' machines failed near 40,000/s, because their network is a tunnel in user space, whose thread was fully busy at about 10,000 requests/s.

## The second question

After the rebuild of both halves, the verifier and the client, what rate does the rig sustain from 3,000 connected firms, without faults and with three? And how far is its latency from that of the bare messages?
That takes 20 machines for workers, and 30 of four cores for generators.

These are single runs of b10566af, with six worker processes per replica. Pairs are p50/p99 in ms. The floor at 40,000/s was 23/68.

| Connections | Offered | Result |
|---|---|---|
| Separate | 10,000; 40,000; 70,000/s, for 4 to 8 s | 30/63; 64/149; 272/608. At 70,000/s, a coordinator's tunnel thread was 90% busy |
| Separate | 100,000/s | 35,000/s accepted, with the tunnel fully busy |
| Shared | 60,000; 75,000/s | 72/180; a collapse to about 55,000/s |
| Shared, without pinning | 60,000/s | 130/389 |
| Shared, 87e3f8b4 | 60,000; 90,000; 105,000/s | 57/98; 82/150; 93,000/s accepted |
| Separate | 50,000/s for 60 s | All accepted, at 320/1,666, with demotions |
| Separate, one replica killed and two lying | 40,000/s | 36,000/s accepted during the fault, at 656/4,297; longest wait 8.3 s |

The last two runs already had 90/244 and 99/230 at 20,000/s, so the machines may have become slower. Only they were checked: a 32nd of the portfolios, with 150,376 replies and no violation.

## The third question

On those 60 machines, b10566af collapsed at 75,000 requests/s with shared connections, where 87e3f8b4 sustained 90,000. Which change causes that: the moves from the fast path to the pool, the
followers' later signature checks, the shared cores, the delayed acknowledgements or the rarer hedges? One build has a switch for each, and counts every move to the pool by its cause.
The 24 machines of the first question suffice, with three worker processes per replica.

**The cause was a cascade of moves to the pool.** A poll, or a repeat through a second entry replica, moved all arrivals of its session. When a block then had one of those pooled requests, the session's later arrivals moved too, and so on while the session had a request in flight.
A replica that was too late to vote also dropped the block's list of copies, and then decoded and hashed each request on the ordering thread. Both made a late replica later, which caused more polls.
38 to 53% of a run's requests were ordered outside the fast path, and 10 to 48% were decoded again. Now a poll or a repeat subscribes to the arrival, a pooled request moves nothing, and a late replica still checks the block. In the best run, the shares were 1.0 to 1.3% and 1 to 4%; other runs were higher.

The first cluster was useless for timing: its hosts stole about as much CPU time as the processes got, and 87e3f8b4 had a p50 of 118 ms at 20,000/s (b603b750: 90, and 82 with all switches). Only its counters were of use.
On the second, some machines lacked AVX-512, signatures took 1.6 cores at 60,000/s, and single machines still lost up to 171 core-seconds in a run. The phases were 20,000, 45,000, 60,000, 75,000 and 90,000/s, of 3 or 4 s each, and no reply was checked.
"State" counts the runs since it was loaded, since later runs have more work for jobs. Both builds of 0.5 had the counters. The rows are in the order of the runs.

| Variant | State | p50/p99 at 20,000/s, ms | At 60,000/s | Accepted of 75,000/s | Of 90,000/s | Median ordering thread at 60,000/s, cores |
|---|---|---|---|---|---|---|
| b603b750 | 1 | 45/109 | 105/253 | 66,600 | 61,000 | 0.38 |
| Fixed | 1 | 37/69 | 88/197 | 74,000 | 87,800 | 0.28 |
| Fixed, followers verify at once | 2 | 38/89 | 104/342 | 73,200 | 84,100 | 0.31 |
| 87e3f8b4 | 1 | 37/67 | 91/146 | 51,400 | stopped | 0.44 |
| Fixed, verifiers and jobs off the connections' cores | 3 | 47/104 | 203/487 | 61,600 | stopped | 0.33 |
| b603b750 | 2 | 48/108 | 90/182 | 70,800 | 64,400 | 0.34 |
| Fixed | 4 | 52/104 | 124/304 | 59,400 | stopped | 0.32 |
| Fixed, hedges after the 96th percentile of lags | 5 | 42/82 | 99/217 | 72,500 | 76,900 | 0.30 |
| Fixed, no delayed acknowledgements | 6 | 48/117 | 166/457 | 45,400 | stopped | 0.35 |
| 87e3f8b4 | 2 | 42/77 | 152/432 | 49,100 | stopped | 0.44 |
| Fixed | 7 | 38/67 | 133/372 | 67,800 | stopped | 0.34 |
| Fixed | 1 | 42/109 | 127/331 | 69,900 | 78,100 | 0.30 |
| b603b750 | 1 | 50/149 | 156/433 | 63,300 | 68,100 | 0.40 |
| Fixed, three verifiers pinned to a core each, jobs on those cores | 1 | 35/71 | 101/225 | 74,100 | 80,100 | 0.28 |
| 87e3f8b4 | 1 | 35/76 | 81/138 | 49,400 | stopped | 0.41 |
| Fixed | 1 | 37/83 | 81/214 | 73,600 | 59,400 | 0.27 |

"Stopped" means that generators stopped sending at their limit of waiting requests. The fix takes about a quarter off the ordering thread. **This cluster did not reproduce the lead of 87e3f8b4**, which collapsed first here, although its p99 at 60,000/s stays lower on a fresh state.
No switch has an effect beyond the noise, so none was kept. Pinned verifiers cut the run-queue waits of the connections' threads from about 0.4 to 0.1 s per second, in one run.

**Built and dropped:** finding the requests of a block that was never checked by comparing its bytes with the next arrival. Such blocks were under 1% of the requests, except on a replica that had already fallen far behind.

**What remains.**

1. The collapse still has a threshold. `pool_due_arrivals` moves every arrival that is 200 ms old, even a proposed one, and that was the largest cause of moves in the collapse that I read.
2. Followers wait for the verifier for 25 to 55% of the time, about 2 ms per deferred check at 20,000/s and 6 to 18 ms at 60,000/s. Final blocks queue behind that wait.
3. From 60,000/s on, 3 to 9% of the requests are forwarded twice, after a client's fallback, and their signatures are checked again.

## The fourth question

[At the full size](release-0.5-full-size.md), the connections' threads waited 0.5 s per second for a core while their machines were half idle, and agreement took 67 ms with separate connections.
Is that the layout of the cores, or the number of packets? The layout can be changed in running processes, so one set of 30 machines compares the variants alternately on one build.

These are single runs of 55f55bd2 at 40,000/s for 8 s with separate connections, unchecked. The hosts stole up to 89 core-seconds from one coordinator in a run, so **no layout shows a gain**, and none was changed.

| Layout | p50/p99, ms | Run-queue wait of the connections' threads, s/s |
|---|---|---|
| As built | 79/188; 74/207 | 0.35 to 0.40 |
| Verifiers pinned to the three other cores | 107/317 | 0.16 to 0.25 |
| Verifiers at idle priority | 126/408 | 0.20 to 0.35 |
| No pinning | 84/256 | 0.11 to 0.21 |

With one replica killed and two lying, this set accepted all 40,000/s at 87/395, with a longest wait of 1.7 s and 4% polled. A coordinator received and sent about one packet per request.

## The fifth question

Do [probes in place of repeats](silence-probes.md) end the collapse under faults? One machine does not reproduce it, since its packets are cheap. The two builds alternate on 36 machines.

55f55bd2 and b70eed3e ran alternately at 60,000/s from connected firms, for 6 s and then 10 s with one replica killed and two lying. The hosts stole 6 to 101 core-seconds from each coordinator in a run.
A 64th of the portfolios of b70eed3e's runs was checked: 52,923 replies and no violation. The earlier build's were not.

| | 55f55bd2 | b70eed3e |
|---|---|---|
| Without faults: accepted per second | 58,068; 33,169; 43,956 | 59,226; 58,930; 58,393 |
| p50/p99, ms | 201/489; 2,461/8,031; 758/3,929 | 108/318; 122/343; 118/440 |
| With faults: accepted per second | 39,508; 42,310; 44,223 | 49,237; 42,207; 37,561 |
| Longest wait, s | 13.8; 20.0; 16.9 | 7.0; 11.4; 14.4 |
| Polled | 67 to 78% | 20% |
| Packets of one correct coordinator in a run, millions | 3.3 to 3.7 | 2.1 |

**Without faults the collapse is gone at this rate. With three faulty replicas, 60,000/s is still an overload,** and the accepted rate did not improve. Every block and checkpoint then waits for the slowest of the seven correct replicas:
agreement takes 40 to 120 ms, checkpoints are 9 to 13 s old, and requests wait in the pool, while the observed coordinator's serial threads use at most 0.6 cores.

## The release's figures

What does the released code sustain for a minute, with three faulty replicas at the brief's rate, and at saturation? These runs use the same 36 machines' layout, and the floor beside them.

**These runs of ee374196 give no usable figure.** The hosts stole up to 234 core-seconds from a coordinator in a run of 50 s, the floor at 60,000/s was 72/263, and 20,000/s already had a p50 of 178 to 606 ms.
At 40,000/s with three faulty replicas, 31,800 to 34,300/s were accepted, with longest waits of 6.9 to 14.4 s. A minute at 60,000/s ended in an overload after 20 s.
No request was unanswered, and a 128th of the portfolios had no violation in 39,851 replies. One replica that had fallen behind still repaired 2.5 buckets per second two minutes after the traffic; I did not find out why.

A second set, half an hour later, ran 35726319. Its floor at 40,000/s was about 50/135, and the hosts stole up to 185, 116, 47 and 64 core-seconds from a coordinator in the four runs. A 64th of the portfolios was checked: 63,076 replies, no violation.

| Offered | Result |
|---|---|
| 40,000/s for 8 s | 257/786; 99/294; 99/310 |
| Then 12 s with one replica killed and two lying | All accepted, at 401/910; 220/837; 85/267. The longest waits were 2.4, 1.9 and 0.9 s |
| 50,000; 65,000; 80,000/s for 6 s each | All at 141/320; 57,684/s accepted; 43,184/s accepted |

## What stands in the way of 200,000 requests/s

1. Each request takes five packets to and from its client, and these machines' tunnels saturate at 60,000 to 75,000 requests/s. Replies through the entry replica would take two, but change the wire.
2. Without AVX-512, signatures cost 26 µs per request on every coordinator, which is 5.2 of its 8 cores at that rate.
3. The ordering thread takes 6.5 to 10 µs per request, so it ends at 100,000 to 150,000/s.
4. Beyond saturation the accepted rate still falls, since a refusal sends the request to all replicas.
