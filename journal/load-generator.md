# The load generator and the benchmark's method

## Sending on schedule

Tokio's timers have a resolution of 1 ms, so a plain thread sleeps until each send time. The first version spawned one task
per request on two runtime threads, and signed in the task. The client then flushed its ten connections for almost every
request. The second version signs ahead on the scheduling thread, sends requests within 400 µs of each other together, and
runs all calls in one task on one runtime thread.

One run each: ten pinned replicas, the generator on 2 cores, `many_objects` without its fault, 5 to 8 s.

| Version | Offered | Generator cores | p99 send delay | Cluster |
|---|---|---|---|---|
| task per request | 8,000/s | 1.15 | 1.4 ms | held it, p99 66 ms |
| batches | 8,000/s | 0.81 | 3.6 ms | held it, p99 101 ms; a later commit, with 6,666 escalations against 80 |
| task per request | 20,000/s | not comparable | 24 ms | overloaded: 10,400/s accepted, 96% polled |
| batches | 20,000/s | not comparable | 23 ms | overloaded: 11,100/s accepted, 98% polled |

Batches were kept for their CPU time, since 144 µs per request cannot reach 20,000/s on 2 cores. Both versions offered the
full 20,000/s. The goal of a send delay well under 1 ms is not met at these rates, and its cause is not known. Candidates:
the single runtime thread is busy with a block's replies, or the per-second resource sampling shares the two cores. The delay
counts as part of each wait, so it can only make the system look slower, and the report states it.

## Other decisions

- **Variants are overrides** (`--set`), not copies of workload files, which would drift apart.
- **Generators share one request stream** and each keeps its own clients' requests. Independent streams would have every
  generator open a session for every client, which multiplies the session tables in each checkpoint.
- **A used cluster** is checked from a copy of its changed objects, since `selex call` leaves no history. Earlier histories
  are the alternative where that copy is too large.
- **`repair_s` requires that the replica is not demoted.** A demoted replica maintains nothing, so its count of incomplete
  buckets alone could report a repair that has not happened.
- **Unpinned clusters do not use `SCHED_IDLE`.** With a load average above 100, runs at 300 requests/s had a p50 of 1 to
  20 s. Starved execution threads are the likely cause; the two priorities were not compared at equal load.
- **A backlog has a time limit.** A cluster that accepted about 10 requests/s of a backlog of 42,000 kept resetting the stall
  timeout, and one run went on for more than 11 minutes.

## The capacity search

At full size the first search was stopped after 165 s. It started from 70% of the roofline, took one failed probe of 3 s as
a final upper bound, began each probe 300 ms after the last reply, and had no limit on its probes of 20 s.

Now a short overload gives the upper bound, a short probe fails only if it fails twice, and each probe waits until no replica
has a backlog, a demotion or a repair. Probes of 20 s still get one attempt per rate: repeating them until one passes would
weaken the definition. Their limit was first a count of four. On a busy machine, probes that failed within a second used
that up, and the search ended between 153 and about 300 requests/s. So the limit is their total time.

In a model with a capacity of 1,300/s, a stall in any one probe costs at most 6% (`capacity.rs` tests this). Stalls in
most probes still give a low capacity, as they should: pinned replicas on cores shared with compilers got 0.
