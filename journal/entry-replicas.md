# Entry replicas, and proposals that refer to their batches

## The problem

A profile of release 0.4 showed that separately connected firms cost each coordinator 21 µs more per request than one shared connection. Each client wrote
each request to all replicas, each replica read it with its own system call, and the leader then sent every body nine times again.

## What was built

A client sends to one entry replica, which verifies the request and forwards it in a batch. A proposal travels as references to the batches.
[admission.md](../docs/admission.md#entry-replicas) and [agreement.md](../docs/agreement.md#one-block) have the rules. By their encodings, ten replicas
move a request of 180 bytes in about 2,100 bytes instead of 3,400, in one message to a client socket instead of ten.

| Question | Choice | Rejected |
|---|---|---|
| How does a reply find the client? | A reply address: the hash of one commitment per replica. Each replica learns only its own preimage | A signature per connection costs 50 µs for each of 10,000 reconnections. One secret for all replicas lets a faulty one divert the others' replies. The client's identifier would mix up two processes with one key |
| Forward before or after the signature check? | After. A wrong signature then proves the entry replica faulty | Before saves one check's latency, but a stranger could make every replica's batches fail |
| Who refuses? | The entry replica, after which the client asks all. The others refuse a forwarded request only once it is verified | Attempts share a digest. A faulty entry replica could shorten a deadline and have 2f + 1 correct replicas refuse, or have f + 1 answer `Invalid` |
| What is a block? | Unchanged. References only compress its transfer, and a digest checks the result | Blocks of batch digests need availability certificates, and a new log, history and catch-up |
| Which batches may a leader refer to? | Any recent one. A voter that lacks one fetches the block, and then lists that entry replica in its frames' headers | Only acknowledged ones: acknowledgements lag by a view, so at short pool waits nearly every body would be sent again |

A faulty entry replica still makes a voter wait one round trip per 12 view timeouts, and a faulty leader can have a voter list correct entry replicas for that long.
A refusal takes one round trip longer than before.

## What failed in the simulator

| First version | Result | Change |
|---|---|---|
| An entry replica could forward as many bytes as a leader may propose | On overloaded links of 1 Mbit/s, 6,158 calls in a row failed | A quarter of that, and nothing after a link has had a queue |
| A client changed to the next slot after a timeout | With one replica paused, its changes led it to that one: p99 204 and 213 ms, against a limit of 200 | It skips replicas that were silent while f + 1 were not |
| An entry replica was used on any link | After a rise of the delay to 300 ms, 2 of 6,000 calls missed their timeout | From an ordering delay of 400 ms, the client sends to all |
| The fallback delay was at most 150 ms | In a cluster that was slow as a whole, clients kept changing their entry replica, and sent each request to f + 1 | Fallbacks that do not help raise the delay, up to 1 s |

The changed timing also exposed a false `repairing` with log writes of 2.5 s, in 2 of 8 seeds. Late checkpoint votes were dropped before their review saw them, and in a
burst of checkpoints an unchanged bucket at its limit of jobs is not claimed whole. The review now gets those votes, and the state needs two reviews in a row.
The claim itself is still missing.

## Measurements

With 4 ms on each link, the simulator's calls take 27 to 31 ms instead of 22 to 27 (eight calls each). That is the further hop.

**No gain has been measured on a quiet machine yet.** One pair of runs on a shared machine with a load average over 120 (`many_firms`, ten replicas, 3,000 requests/s offered) showed
no difference: 108 against 106 µs per request and coordinator, and 14.8 against 14.5 KB of network. Both runs were overloaded, over half of the requests polled, and the fallback delay did not yet grow.
In that run, voters lacked a batch 12 times. To measure it, run `benchmarks/request_path.py coordinator` and `trading-day`, and `peak` at load 0.3, at 079a98ec and 2449ffe8.

## What to do next

[ordering-per-batch](ordering-per-batch.md) has the later work on items 1 to 3 and 5.

1. **Work per batch is only begun.** Decoding, hashing, planning and signature checks are off the ordering thread, but each request is still one allocation, and that thread still screens and pools
   each one singly. Its serial time was not reduced. Profile it with ten replicas, and replace the pool's trees of timers and lanes before sharding admission by client.
2. **A block is still decoded and hashed again** by each voter, and has at most 2,048 requests. The references already name the planned requests, so a voter could skip both steps.
   At 200,000 requests/s and 5 ms per block the limit does not bind, but it does from 10 ms.
3. **Bytes.** A forwarded request repeats its 32-byte key and a 16-byte address. Both could be indexes into tables per link.
4. **An entry replica that delays by under 150 ms, or forwards to only some replicas,** is not replaced. Changing it now and then would bound its share of a client's requests.
5. The ban and the pacing of batches are in the process's driver, so the simulator does not cover them. They need a test with real processes.
