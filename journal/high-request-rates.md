# High request rates

Problem: `many_objects` offers 20,000 requests/s of 0.1 ms to ten replicas with 3 cores each. The cluster accepted
12,500/s, with the coordinator's thread at 0.98 core, of which signatures took 0.36.

Each row is one run of 7 to 12 s without a fault, on a shared machine, so the rows are not alternated repeats. "Busy"
means that compilers or other clusters ran as well. "Unpinned" runs used normal execution priority and `nice -15`.
Cores are those of one replica's coordinator thread in a 3 s profile. Every completed check found no violation.

| Change (cumulative) | Objects | Conditions | Accepted/s | p50, p99 (ms) | Cores |
|---|---|---|---|---|---|
| start | 300,000 | pinned | 12,522 | 1,718, 6,404 | 0.98 |
| cheaper signatures, on another thread | 300,000 | pinned, probably busy | 3,405 | 20,225, 38,660 | 0.72 |
| window by count, fewer timer scans, no pinning of short work | 300,000 | unpinned | 14,734 | 927, 4,028 | 0.86 |
| embedded worker on its own thread | 300,000 | unpinned, 2 compilers | 18,942 | 202, 514 | 0.60 |
| the same | 2,000,000 | pinned, 15 compilers | 6,154 | 11,874, 18,528 | 0.40 |
| AWS-LC signing, batches of 256, and two commits by others | 2,000,000 | pinned | 19,922 | 88, 164 | 0.67 |
| at most 1,000 wake-ups a second per thread above 5,000 requests/s | 2,000,000 | pinned | 19,920 | 53, 121 | 0.65 |

## Signatures

Microseconds per signature with distinct keys, the best of 7 alternated passes on a busy machine:

| Batch length | 4 | 16 | 64 | 256 |
|---|---|---|---|---|
| `ed25519-zebra` | 25.5 | 21.7 | 22.4 | 16.3 |
| cached keys, AVX2 | 23.7 | 16.0 | 18.1 | 12.4 |
| cached keys, AVX-512 | 14.0 | 11.3 | 13.2 | 8.0 |

`ed25519-zebra` decompresses every key in every batch, and its version of `curve25519-dalek` has AVX-512 only on nightly
Rust. The batch equation is therefore written here, on version 5, and tested against `ed25519-zebra`'s single checks,
including small-order points and noncanonical encodings. Batches of up to 24 stay on the calling thread, so low rates pay
for no wake-up. A vote waits for the batches that were started before it, or it would check their signatures again.

Signing with AWS-LC lowered the load generator's sending thread from 0.75 to 0.52 core, and its p99 send delay from 185
to 5 ms, though the two runs differed in pinning.

## The collapse under overload

Faster signature checks alone made overload worse, because the leader admitted more. The window counted only execution
cost and grew with the ordering delay, so it allowed tens of thousands of short requests. Visiting them on every tick and
every vote took 0.32 core, which delayed receipts and raised the ordering delay further. Now the number of uncertified
requests is bounded by the recent rate, a block has at most 2,048, and a tick visits 1,024 open requests on average.
The three were not measured separately.

## The worker's thread

The worker's state machine used little CPU, so moving it looked like a gain of 0.1 core. The larger effect was on latency:
it queues 1.5 ms of work per execution thread, and got no turn while the coordinator applied a block.

Execution threads are pinned only while executions average 0.5 ms or more, since a pinned `SCHED_IDLE` thread holds its
execution for as long as a protocol thread occupies its core. This was reasoned, and not measured by itself.

## The whole workload, which failed

One run of the unchanged `many_objects`, pinned, with checkpoints built under `SCHED_IDLE`, accepted 19,300 to 19,900/s
in its samples through second 25, with p99 from 64 to 318 ms. From second 35, with one replica paused, correct replicas
were demoted in turn and the backlog grew to 411,000. It drained at about 2,000/s until the run was ended at 170 s.
The idle priority showed no clear gain and may have starved checkpoints, so it was not kept.

Most of the slow samples were multiples of 128, Tokio's budget per poll. The load generator awaits all calls in one task,
which after 128 completions polled every other ready call in vain. That task is now exempt from the budget.

## Draining a backlog

Four unpinned replicas were offered 60,000/s for 7 s. With 212,000 requests waiting, nothing was accepted for 30 s: the
client paced each poll by the size of the backlog, about 40 s, and only a poll recovers a submission that its queue has
dropped. Now a few polls leave early, and each that helps allows two more. The same run then drained at 20,000 to 29,000/s
with nothing unanswered. The rule that early polls wait 3 s was added after that run, and has only a unit test.

## What is left

- The coordinator's thread needs about 30 µs per request here, mostly in cache misses, and no function has over 8% of it.
  100,000 requests/s allow 10 µs, which needs sessions and tallies sharded across threads.
- A checkpoint of 2 million objects copies, hashes and compares nearly all of its 96 MB of tables: 0.2 core.
- Not tried: link-time optimization.
- Without any fault, 0.7 substitutes per request still start at 20,000/s, since one late receipt causes suspicion.

## The whole workload on the final code

One run of the unchanged `many_objects.toml` on `faec50f`, on a quiet machine: 1,201,173 requests, none unanswered, no
violation, but p99 11.3 s, longest wait 29 s, 4.59 executions per request and 13 demotions. The backlog began before the pause.

## Checkpoints as the tail

The collapse was the feedback of suspicion.md. Without it, a 15 s run with no fault had a p99 of 151 ms. A profile in steps of 50 ms
showed each checkpoint taking a whole core for 250 ms, and again for 130 ms to save it and free the log. Seconds without that work have
a p99 of about 45 ms. One run each:

| Change | Result | Kept |
|---|---|---|
| One more checkpoint interval per million objects, and the client's adaptive delay for suspects | p50 from 59 to 37 ms, p99 from 151 to 127 ms, 2.30 to 2.08 cores, 25% to 12% polled | yes |
| Inline storage for inputs, subscribers and claims | coordinator's thread from 0.47 to 0.46 core | no |
| The same, and prefetching before a block is applied | 0.44 core, but executions were 10% cheaper in that run too | no |
| Inline storage and thin link-time optimization | 0.45 core | no |
| Checkpoint jobs under `SCHED_IDLE` | whole workload: p99 200 ms | no |
| Checkpoint jobs paced to 30% of a core, in slices of 0.5 ms | whole workload: p99 213 ms | no |

I expected either to remove the spikes. Neither did: with pacing, the seconds before the fault still had a p99 of 77 to 164 ms, so the
build job is not the only cause. A later run of the whole workload with neither gave 291 ms, so they may have helped after all; they
deserve alternating runs.
The profile also shows first touches of memory on the coordinator's thread, of up to 16 ms, and the load generator
needs a whole core of its two. A table that is updated in place, with a tree of digests, would remove most of the job; it was not built.

## Short requests after deadlines, speculation and companions

All figures in this section are from a shared machine (32 cores, load average 20 to 80), unpinned, with the data in memory. The builds
of each comparison ran at the same time, so only they compare.

One run of `many_objects` had stayed at about 1,000/s for 40 s after its fault. That did not recur: shortened to 22 s with a pause of 8 s,
ten replicas and 2 million portfolios accepted 19,957 of 20,009/s, with a p99 of 100 ms (one run).

**Draining after overload.** Four replicas were offered 35,000/s for 14 s, with one paused for 5 s (one run). Release 0.1 needed 46 s and
this code 30 s, but both fell below 2,500/s with over 70,000 requests waiting: for 15 s and for 3 s. I suspected the floor of the
admission window, and did not measure it. The client has a rule that gives such a gap: a repeated retry waits for the backlog's length
divided by 4,000/s, so requests that were refused together all wait together. Retries now share the polls' early budget.

| Longest wait of 540,727 requests at 45,000/s, two of four replicas paused for 7 s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 42.3 s | 43.0 s | 58.6 s |
| Early retries | 36.9 s | 43.4 s | 47.4 s |

So two runs gained and one did not, and 1 to 8 points more of the requests were refused at least once. Both builds accept almost nothing for
6 s or more once the first attempts expire. I guessed that voters count nearly expired requests as padding, but they judge expiry by the
applied block. A profile showed the client's thread saturated, mostly by signing 400,000 new attempts, and the replicas idle
toward the end of that gap. This is not fixed.

**CPU time.** At 15,000/s on four replicas, one replica's coordinator took 23.7 µs per request against 18.4 in release 0.1, and its worker
13.6 against 11.2 (one run). The profile is flat. `measure_coordinator`, whose requests are costly enough for speculation, shows more:

| Comparison, mean µs per request | Before | After |
|---|---|---|
| Release 0.1, and this code | 6.8, 7.1, 6.5 | 13.5, 13.6, 13.3 |
| Prefetching for the forecast of a proposal | 14.1, 14.7, 14.7 | 12.9, 13.4, 13.4 |
| Then speculation off (not kept; release 0.1 took 6.8 in this run) | 11.9 | 9.0 |

Speculation is thus over half of the remaining difference: every replica classifies each request and selects its executors twice.
Reusing the forecast when its block becomes final was not tried. The other 2.2 µs were not attributed.
