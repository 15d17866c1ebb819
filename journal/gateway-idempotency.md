# Idempotency keys across restarts

**Problem.** A repeated `Idempotency-Key` must never execute twice, even if the gateway crashed in between.

| Option | Result |
|---|---|
| A table in memory | Executes again after a restart |
| Derive the session and number from the key | A client has 64 sessions with windows of 16,384 numbers; keys do not fit |
| Store the signed request before sending it | Chosen: the cluster already executes one signed request at most once |

Only the last was built. The request stays unacknowledged until its response is on disk, so one of the two always has it.
It is retried in the background after a 504: otherwise it would either block its session's acknowledgements or lose its
outcome. A full table refuses new keys, because eviction would break the promise silently.

The price is one sync before sending, shared by concurrent calls. Added p50 over a direct call, on a shared machine:

| Load average | Gateway | With a key | Python asyncio | Requests/s: gateway, with a key, Python |
|---|---|---|---|---|
| 38 | 1.1 ms | 4.3 ms | 1.0 ms | 7,522, 6,414, 8,065 |
| 39 | 2.2 ms | 7.1 ms | 0.3 ms | 3,596, 3,543, 5,540 |
| 60 | 3.7 ms | 9.2 ms | 3.9 ms | 2,232, 1,770, 4,151 |
| 107 | 4.7 ms | 11.4 ms | 4.6 ms | 2,090, 1,293, 2,353 |

The target of 1 ms was not shown. A first method timed invalid requests, which skip agreement. It failed, because
replicas delay a connection by 5 ms after each of them.

## The evidence moved into replicated state

The log above protected one gateway's disk. A restore, a step of that machine's clock or a second gateway each gave a
second deposit, and the command line and Python had no keys at all. The cluster now retains keys, and the log's writer,
its table and the background retries are deleted.

| Question | Options | Choice |
|---|---|---|
| Keys that release 0.1 stored | Import them into the cluster; read them at the gateway | Read them. A settled record has the JSON response and a digest of the payload, not the reply that the cluster's evidence needs. Their age is measured in the cluster's time |
| `--retention` above 24 hours | A warning; an error | An error. With a warning, a repeat on the second day would be a second deposit |
| A keyed request expires | "Never takes effect"; "unknown" | Unknown. The expiry is true of that request, but the caller asks about the key, and an earlier call may have used it |
| A caller disconnects | A cancel message; short attempts | Attempts of 1 s that are signed again while the caller waits. A cancellation would not bind a faulty leader, and would add traffic under overload |
