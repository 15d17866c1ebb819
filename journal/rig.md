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
38 to 53% of a run's requests were ordered outside the fast path, and 10 to 48% were decoded again. Now a poll or a repeat subscribes to the arrival, a pooled request moves nothing, and a late replica still checks the block. The shares are 1.0 to 1.3% and 1 to 4%.
