# start-1: thousands of new clients at the full rate cause a lasting backlog

**Found by** [the run on 100 workers](../connected-firms-on-many-machines.md#100-workers), twice in two tries, without a fault. Release 0.5 was not tried on those machines. One trigger is fixed, and the slow drain is open.

**Symptom.** 3,000 newly connected firms send 40,000 requests/s from their first second. The cluster accepts 17,000 to 18,000/s for 5 s. In the following 20 s it accepted 40,900/s, at a p99 of 9 s, and demoted two correct replicas as silent.
With 8 s at lower rates first, the p99 was 0.8 s. No reply was wrong or missing.

## The trigger

**Cause.** The cluster was idle, which matters more than that the clients were new. The byte window had decayed to 64 KiB, and an entry replica may forward a quarter of it, about 50 requests. It answered the others with `NotForwarded`, so their
clients sent them to all replicas. That multiplies the packets, which delays the blocks, and only timely blocks open the window.

A build with counters showed it on one machine, with four replicas, 3,000 connected firms and 20,000 requests/s from the first second. In the first 0.75 s, one replica forwarded 218 requests and declined 3,388. It declined requests for 3 s.

**Fix.** Each connected client adds an initial window of 1 KiB, up to the number of registered clients. These windows close with the least limit, when acknowledgements wait in a link's queue. For blocks they also decay while none becomes final.
For batches they do not: a first version did so, and still declined 0.001 to 0.06 requests per ordered one, on a machine so starved that the first blocks took a second.

Builds with counters alternated eight times, with four replicas, 3,000 connected firms and 30,000 requests/s for 2 s from idle. The load average was over 50 on 32 cores, so **the waits show no gain beyond the noise.**
Cells have the median and the range at one replica, per ordered request. 7,556 replies were checked for each build, without a violation. At [the full size](../connected-firms-on-many-machines.md#the-full-size), on less busy hosts than before, the step then caused no backlog.

| | Before | After |
|---|---|---|
| `NotForwarded` | 0.12 (0.003 to 0.20) | 0 |
| Submissions, of which an equal share is 0.25 | 0.57 (0.31 to 0.95) | 0.37 (0.35 to 0.48) |
| Polls | 0.14 (0.02 to 0.20) | 0.19 (0.08 to 0.33) |
| The ordering thread's CPU time, µs | 10.4 (5.9 to 14.2) | 9.7 (5.3 to 15.7) |
| p99, ms | 1,538 (238 to 3,252) | 1,324 (422 to 3,974) |

| Option | Verdict |
|---|---|
| Keep the limit of an idle cluster, as in RFC 7661 | A cluster that has just started has none |
| Estimate the bandwidth from each final block | By calculation, thousands of requests are still declined during the first rounds |
| Hold a request at its entry replica | Its client probes after 50 ms, and repeats it at other replicas |
| Acknowledge batches at once, instead of every 250 ms | It needs further messages and another window |

The other guesses are real too, and none of them was changed. A client without a latency sample probes and polls early, which is now most of the excess when the first blocks are late.
It also subscribes its key with 20 messages, and its first requests take the pool.

**Tests.** `idle_replica_forwards_and_proposes_the_first_request_of_each_connected_client` fails without the fix. `initial_windows_close_to_blocks_in_a_stall_and_to_batches_after_queues` covers its bounds.

**Cost.** With hundreds of connected clients on links of a few Mbit/s, a burst can queue up to 1 KiB per client on each link before the window closes. Nothing changes for up to 64 clients.

## The slow drain

**Cause.** Requests that wait take the pool, where each costs the ordering thread almost twice as much. That thread has no time to spare on machines that lose a fifth of theirs.

A profile with 20,000 to 30,000 pooled requests from 3,000 firms was flat. The pool's two hash indexes had 11% of the samples, the allocator and copies 8%, and the trees of lanes and timers 9%. The fair order
also interleaves the batches, so each replica copies each request of a block.

| Option, none of them built | Verdict |
|---|---|
| Prefetch the indexes, and copy on the verifier's threads | At most a fifth of the time, by that profile. The machine was too busy to measure such a gain |
| Leave requests among the arrivals for longer | A light client then waits for the whole backlog, and the step in the cost only moves |
| Let all new requests pass the pool | The drain would get the spare time, but pooled requests could starve until their deadlines |
| Keep the backlog of similar clients in a second array, in the order of arrival, and let only light clients pass it, as FQ-CoDel does | Probably the fix. It needs its own refusals and timers |

**Open.** `backlog_of_equal_clients_stays_out_of_the_pool` is the expected failure. It counts pooled requests, since the simulator does not charge the ordering thread's time.
