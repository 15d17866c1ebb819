# Scaling across machines

Problem: everything had run on one machine. The target is 40,000 requests/s on 400 GB, with replicas that span machines.
[release-0.1-full-size.md](release-0.1-full-size.md) has the machines and the figures of the second run, which is described last. Every figure of the first is from one run, with phases of
6 or 7 s, for lack of machine time. Changes were built in groups, so most have no gain of their own on record.

## Coordinators alone

2 million portfolios of 1 KB, 0.02 to 0.06 ms of work, and ten 8-core coordinators. Rates are the first generator's, times their number, which can
overstate them under overload. The second generator confirmed the last row.

| Build | Workers | Generators | 30,000/s offered | 40,000/s offered |
|---|---|---|---|---|
| d4a4268 | 1 | 4 | not run | about 16,000/s, then a trickle for 9 minutes |
| 11b2aca | 4 | 4 | 22,600/s, p50 974 ms | 16,700/s, p50 8.3 s |
| + group A | 4 | 2 | 29,800/s, p50 102 ms | 31,700/s, p50 673 ms |
| + group B | 4 | 2 | 29,900/s, p50 51 ms | 38,800/s, p50 166 ms |

The trickle (a few requests per second, with 3,600 waiting in a client and the cluster idle) was gone at 11b2aca, which
has the client's polling fixes. The number of generators changed along with group A, so part of that gain may be theirs.

At 11b2aca, overload fed itself. A late receipt made all ten replicas ask all their peers, and the answers delayed further
receipts: handling receipts was 25% of the main thread. The window counted only cost, so it admitted tens of thousands of
short requests, and each tick scanned them.

- **Group A:** a limit on overdue receipt queries (48 per check, later 96), a window of 6,144 requests, and at most one short
  write per millisecond on a connection after a burst of 16. The tunnels of a coordinator took about 1.8 cores at
  20,000/s before, and 1.3 cores with 40,000/s offered after.
- **Group B:** a vote visits only the uncertified requests that its block depends on (the backlog had been 11% of the main thread);
  timers are checked less often under a backlog (about 12%); receipts prefetch their requests; and table lookups interpolate
  (6.7% before, 5.1% after in one profile and 2.6% in another).

The fixed window and the timer pause were dropped for equivalent changes that reached main first (8c2f484).

What remains is flat. At 36,000/s the main thread takes 0.87 core, or 24 µs per request, and no function has over 6% of it, apart
from page faults at 10%. Sessions' B-trees, the pool, allocation and hashing lead, mostly as cache misses. 100,000/s needs 10 µs
per request, so it needs sessions, the pool and tallies on separate threads. That was not tried.

## Workers

At the real cost and object size, a cluster accepted 3,441/s with one worker per replica (not quite saturated), 6,640/s with
two and 12,356/s with four. Network bytes per request grew from 121 KB to 209 and 292 KB, averaged over ramps into overload.
Spills between workers and escalations both add fetches.

## The full size

| Receipt timeout | Count window | Spill thresholds | 30,000/s offered | Most accepted |
|---|---|---|---|---|
| 80 ms | + 60 ms | 13 and 18 ms | 22,400/s, 32 demotions in the run | 22,400/s |
| 400 ms | unchanged | 3 and 8 ms | 26,200/s, p50 313 ms | 26,200/s |
| 400 ms | + 60 ms | 13 and 18 ms | 29,800/s, p50 85 ms | 32,100/s |
| 400 ms | + 160 ms | 23 and 28 ms | 29,700/s, p50 83 ms | 35,900/s |

The last row was chosen. The window's addition became 40 mean request costs, so short requests keep their window. The measured
binary set both values as constants; the formula itself has not run at this size.

With the default timeout, one stalled worker of 16 makes its whole replica suspected. Substitutes then fetch every input of
40% of the requests (3.2 fetches per request instead of 1.3), which stalls more workers, and each demotion starts to copy 160 GB.
The default stays, since it suits one machine; the deployment guide says to raise it. Suspicion per worker would be the real fix.

The same feedback exists at 400 ms. A step from idle straight to 30,000/s caused 8 demotions in 25 s, 26,000/s and waits of up to 21 s.
After 40 s the first generator's backlog had nearly drained; the second was not observed. That run was aborted, and the
later ones ramp up. The replies of these tuning runs, and of the coordinator runs, were not checked.

## Wrong guesses and lost time

- Twice the first generator's rate gave 38,300/s in the final run at 40,000/s. The merged report gave 36,407/s, since the second
  generator fell to 4,000/s once about 20,000 of its requests were waiting. The cause was not found. The binary predates f5bef68 and
  faec50f, which address large backlogs in the generator and the client.
- `top -H` showed the main thread at 99% in every process. That is the process's total, capped. `/proc/PID/task/PID/stat` is right.
- The first touch of a 4 KiB page takes 12 to 17 µs on these machines, so a fresh process is slow until its heap stops growing.
- A run without a timeout cost ten minutes, in the trickle above.
- The test script restarted workers before the killed ones had released their ports, so most of them exited. The error message named the cause.

## Nineteen real-time violations that were clock skew

The run with the wipe failed its check with 19 violations of real-time order, all in its first 5 s, when latency was lowest
and no fault was active. Each was 10.1 to 11.4 ms, against the default allowance of 10 ms between machines. In all 19, the second
generator sent the earlier request and the first accepted the later one. Measured afterwards from a third machine, the second
generator's clock was 31 to 43 ms ahead of the first's. That explains all of them, so the allowance was wrong for these machines.
`bench` should measure the offset between its generators instead of assuming it.

The check of that run is incomplete. Its merge checked one shard of 161, with those 19 violations and no other. Of 80 further shards,
31 had finished when the machines had to be returned. All 31 failed, as the real-time check is in every shard. The two whose last
line was read reported exactly 19 violations; the counts of the others were not collected. The two earlier runs were checked in full,
in 40 shards of up to 466 s. Most of a shard's time is the serial pass over all writes, so more shards barely help.

## A pipelined coordinator, tried and reverted

Commit d015d3d moves work that needs no replicated state to other threads: readers hash submissions, and agreement's task decodes
and hashes blocks. It also stores a request's small lists inline, and reads the sessions and versions of 64 requests level by level
before it applies them, so that cache misses overlap. Four replicas with one worker each ran on one 32-core machine, with six protocol
threads, 900,000 portfolios and 30,000 requests/s, alternately:

| Build | Main thread, µs per request | Cores per replica |
|---|---|---|
| Before | 14.7, 13.9, 14.8 | 2.80, 2.77, 2.84 |
| Pipelined | 12.5, 12.9, 15.7 (under the profiler) | 2.78, 2.85, 2.81 |

That is about 11% of one thread and nothing overall, for 160 more lines, so it was reverted. The profile stayed flat: object lookups
9%, allocation 8%, context switches 6%, copies 4%, and nothing else above 3%. What remains needs the replicated state, so 100,000/s
needs the pool, the sessions and the tallies sharded across threads. That is still not tried.

# The second full-size run

## Clock offsets

Generators now read each replica's clock 16 times before and after their traffic, and keep the shortest round trip. The checker bounds
each pair's offset through each replica and takes the median, so a lying minority cannot move it. The bound is signed: a clock that is
40 ms ahead no longer costs an allowance of 40 ms in both directions. An exchange between the generators themselves would halve the
width, but needs a new port and their addresses. In the first rehearsal the width was 10 ms, at a round trip of at least 2 ms.

## A cheaper shard

Shards were every Kth request, so each needed every write. Now a shard is every Kth portfolio, one backward pass selects the writes that
its requests depend on, and independent writes run in parallel. On a synthetic history of 10 million full-size requests without filler work,
shard 1 of 32 on 8 threads took 1,960 CPU seconds before (176% of a core) and 835 after (387%). Wall times were 1,111 and 215 s, but both ran
on a busy machine and were suspended at times. The two changes were not measured apart.

Transfers tie the portfolios together, so a shard still needs a large part of the writes. Rebuilding each input from the accepted
replies' statuses would make every check independent. It needs a second model of the service's effects, and a cache for hot portfolios,
so it was not built.

## What the rehearsals found

Both had two workers per replica and the default timeout. They cost 27 core-hours, and found two faults that one machine had not shown.

- **A refilling replica flapped.** It was restored as soon as it was responsive. Its workers spent over half their cores on the refill, so it was late,
  and was demoted again within a second: five demotions in one refill, a backoff of 32 s, and 68 s to repair instead of about 40. It is now
  endorsed only once its checkpoint votes show all buckets, or no progress for 20 s. A first version without the limit would have left a stuck replica
  demoted forever. While it refills, substitutes do not copy its buckets either.
- **Probation fed an overload.** With three replicas demoted, a fourth with a cold cache was late. It was not reported, since more than f looked faulty, but
  its probation displaced a demoted replica from the suspects. 57% of all requests then had a substitute, which kept it late for 18 s. The cluster accepted
  4,100/s during that time and 5,080/s after it. Such lateness now starts no probation.

The first rehearsal was checked in full, but the second and the run at 8548f44 were not. Neither fix was measured by itself afterwards; at the
full size, the wiped replica was demoted only once.

One dead worker of two in five replicas simply overloaded that small cluster, so the rehearsal said nothing about that fault.

The generator's fall to 4,000/s did not recur. With 25,000 requests waiting in each of six generators, they drained at 65,000/s together.

## Coordinators alone

At 8548f44 the main thread took 10 µs per request, and was only 56% busy at 55,000/s. Yet 70,000/s offered gave 45,000/s. A view took about
12 ms plus 14 µs per request in its block (14 ms with 350 requests, 21 ms with 830, 35 ms with 1,650). So the per-request work lies on each view's
critical path, instead of overlapping its network delays. By that fit, blocks of 8,192 instead of 2,048 would give only 64,000/s, so they were not tried.

At d7cf434 the result was the same: 50,000/s held, and 60,000/s offered gave 52,700/s.

## The full size

Eight runs on one cluster at d7cf434, with the default timeout; [release-0.1-full-size.md](release-0.1-full-size.md) has the figures. 40,000/s now holds, where the first
run saturated at 36,400/s and needed a timeout of 400 ms. The silence passed too. Three faulty replicas did not.

I expected three faulty replicas to be short of cores, at about 33,000/s, from the rehearsal's 2,540/s per worker. That was wrong: the
cluster fell to 17,000/s with a third of the workers' cores idle, and failed at 22,000/s too. One correct replica, by second of the run, with the onset at 10:

| Second | Ordered | Age of the stable checkpoint | Disk writes | Replays |
|---|---|---|---|---|
| 10 | 40,387 | 1 s | 55 MB | 0 |
| 13 | 37,497 | 4 s | 366 MB | 0 |
| 15 | 30,186 | 6 s | 765 MB | 96 |
| 16 | 19,338 | 7 s | 1,176 MB | 106 |
| 17 | 4,020 | 8 s | 1,878 MB | 4,942 |

The checkpoint is late first, the writes follow, and the rate falls last. A new maintainer has no base for a changed object, so it
fetches and writes all 200 KB. My guess is that this makes a checkpoint outlast `MAX_WRITE_TIME` (4 s). Rounds of `substitute_holders` then start every 400 ms,
and from the third on every replica fetches every change that lacks holders. The rehearsals had 6% of the objects, so bases probably accumulated sooner. Nothing
was changed to test this. Worth trying: postpone substitution while the holders' claims still advance, and bound substitutes' bytes as their executions are bounded.

Twenty seconds into the fault, correct replicas were demoted for `MissingCheckpointVotes`. Only `LateReceipts` is exempt while more than f look faulty, so each
demotion displaced a faulty replica, which was demoted again within a second. That is a consequence of the overload, not its start.

The first run passed three faulty replicas at 20,000/s with a steady p99 of 120 ms, with the older checkpoints and a timeout of 400 ms. Whether the timeout,
the new code or the state of the cluster explains the difference is unknown. The timeout of 400 ms was not tried this time, since it needs a restart of all
coordinators, and few escalations preceded the collapse.

Mistakes:

- The runs were only 16 to 48 s apart, to save machine time, and a backoff lasts up to 64 s. The replica that was paused and then killed was demoted for most of the
  later runs. So neither the wipe nor the highest rate was measured on a healthy cluster. The ramp to the highest rate should come before any fault, and
  the fault that is most likely to fail should come last.
- The rehearsals scaled the state down with the rate, which hid the cost of first copies.
- The check took 7.5 minutes instead of the expected 5, of which copying the histories to each of 40 machines took 80 s.

The clocks' uncertainty was 6 ms after one run, and grew to 24 ms over all eight, since one range covers a machine's drift over all its histories.
Interpolating between samples would keep it near the round trip.

Machine time: 27 core-hours for rehearsals, 19 for coordinators alone, 360 for the full size and 43 for its check.

## Substitution of holders amplified slow disks

The guess about `MAX_WRITE_TIME` was close. Once the oldest round was 4 s old, the time at which a round's own writes ended was no longer recorded. Each new
round then counted as written when it was built, so substitution began 400 ms later, when no replica had finished, and reached every replica after 1.2 s.

The simulation shows it with ten correct replicas, 120 writes in 30 s, and syncs of up to the given time. No fetch is needed, and 720 would be one for every
write on every replica that does not maintain it. Each cell is the fetches, and then the stable checkpoints summed over the replicas, on one seed:

| Rule | 0.5 s | 1 s | 2 s | 3 s |
|---|---|---|---|---|
| Before | 96, 282 | 599, 173 | 808, 22 | 763, 20 |
| Always record the end of own writes; rounds half that write time apart (chosen) | 96, 282 | 332, 174 | 531, 82 | 521, 36 |
| Rounds a whole write time apart, at most 1.5 s | 113, 277 | 290, 158 | 448, 51 | 515, 21 |
| Half the write time, doubling with each round | 96, 282 | 348, 179 | 510, 55 | 519, 20 |

The chosen rule makes the most checkpoints. Much of the amplification remains, since a replica that happens to be quick still substitutes for slow ones. Longer
waits would need more than six open rounds. A byte budget for substitutes, and storing a substitute's copy as a delta without its base, were not tried.

Missing votes are now exempt from reports while more than f replicas look faulty, as late receipts were. Neither change has run on separate machines: the
machine time was used up.

The independent check found a case where the new rule does worse, so I ran its probe on six seeds: 240 writes in 60 s. Each cell is the mean of the last request that a
stable checkpoint covered, without a fault, with three replicas that withhold votes, and with three that claim no bucket.

| Rule | Syncs of up to 1 s | 2 s | 3 s |
|---|---|---|---|
| Before | 230, 231, 230 | 172, 75, 7 | 1, 0, 0 |
| Chosen | 231, 227, 217 | 201, 0, 3 | 106, 0, 0 |
| Chosen, and the oldest round is never given up | 231, 210, 209 | 190, 19, 19 | 105, 5, 5 |

The chosen rule halves the fetches at 1 s without a fault (570 against 1,202). At 2 s with withheld votes it makes no checkpoint, where the old one managed on two seeds of six.
Keeping the oldest round only crawls there, and is slower at 1 s, so it was not kept. Returning to the old rule after 12 s without a checkpoint brought the amplification back
(777 fetches against 531). The limit stands in docs/guarantees.md.
