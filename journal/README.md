# Journal

One file for each design decision: the problem, the options with their measurements, what failed, and the choice. An entry describes
the code at the time of its decision, and a later entry may replace it. [The manual](../README.md#documentation) describes the present.

## Agreement

| File | Subject |
|---|---|
| [agreement-engine](agreement-engine.md) | Running Simplex as a synchronous state machine, without the library's runtime |
| [agreement-leaders](agreement-leaders.md) | Replacing and skipping silent, slow and demoted leaders |
| [agreement-tests](agreement-tests.md) | Testing agreement on a simulated clock |
| [block-pacing](block-pacing.md) | The block interval, pinning and memory as a replica's overhead |
| [block-time](block-time.md) | Block time that survives wrong system clocks |

## Requests

| File | Subject |
|---|---|
| [admission](admission.md) | Admission under overload, and fairness between clients |
| [deadlines](deadlines.md) | Signed deadlines, and sessions without the client's clock |
| [client-retries](client-retries.md) | When the client polls and retries |
| [idempotency-keys](idempotency-keys.md) | Where the evidence for idempotency keys and trade identifiers is stored |
| [gateway-idempotency](gateway-idempotency.md) | The gateway's idempotency keys across restarts |
| [client-overhead](client-overhead.md) | The latency that the gateway and blocking Python calls add |

## Execution

| File | Subject |
|---|---|
| [load-balancing](load-balancing.md) | Moving single requests, steered by the proposer |
| [speculation](speculation.md) | Execution during agreement |
| [hedging](hedging.md) | Hedging, and suspicion per worker |
| [suspicion](suspicion.md) | Keeping lateness from causing more lateness |
| [fault-latency](fault-latency.md) | Latency while replicas are faulty |
| [worker](worker.md) | The worker's CPU budget and design |
| [wide-reads](wide-reads.md) | The cost of moving object bytes between workers |
| [page-faults](page-faults.md) | First touches of memory that stalled requests |
| [poison-requests](poison-requests.md) | Requests that crash or hang the service |

## The coordinator and the network

| File | Subject |
|---|---|
| [coordinator-design](coordinator-design.md) | Decisions on paper, before anything ran |
| [coordinator-components](coordinator-components.md) | Splitting the coordinator into components with private state |
| [coordinator-throughput](coordinator-throughput.md) | The coordinator's time per request |
| [high-request-rates](high-request-rates.md) | Many short requests on few cores |
| [replica-threads](replica-threads.md) | The threads of a coordinator's process |
| [transport](transport.md) | Connections, framing and batching |
| [connection-limits](connection-limits.md) | Floods of connections and of agreement messages |
| [local-ports](local-ports.md) | Choosing the ports of local clusters |
| [status](status.md) | What "serving" means |

## Stored data

| File | Subject |
|---|---|
| [object-store](object-store.md) | A page log instead of fjall or redb |
| [checkpoint-tables](checkpoint-tables.md) | Base and delta tables |
| [two-level-checkpoints](two-level-checkpoints.md) | Certified and stable checkpoints, and budgets for copies |
| [checkpoint-reader](checkpoint-reader.md) | Reading a checkpoint and the history from replicas that may lie |
| [history-on-disk](history-on-disk.md) | Keeping the history on every replica's disk |
| [stored-data](stored-data.md) | Opening the data of release 0.1 |

## Services

| File | Subject |
|---|---|
| [margin-service](margin-service.md) | The layout of a portfolio, and the simulated cost |
| [margin-rules](margin-rules.md) | Profit and loss, units and trade identifiers |
| [csv-import-export](csv-import-export.md) | Streaming the import and the export |
| [import-refusals](import-refusals.md) | What the import refuses |
| [generic-tools](generic-tools.md) | Commands, gateway and benchmark for any service |

## Testing and measuring

| File | Subject |
|---|---|
| [simulation](simulation.md) | The seeded simulation, and what it found |
| [planted-bugs](planted-bugs.md) | Whether the tests find planted bugs |
| [checker](checker.md) | Checking a recorded history in parallel |
| [load-generator](load-generator.md) | The load generator and the benchmark's method |
| [baseline](baseline.md) | The baseline commit and its figures |
| [fault-runs](fault-runs.md) | Soak, power loss and fault timings |
| [scaling](scaling.md) | Runs on many machines |
| [release-0.1-one-machine](release-0.1-one-machine.md) | Release 0.1's final figures on one machine, with and without faults |
| [release-0.1-full-size](release-0.1-full-size.md) | Release 0.1's final figures on 170 machines |
| [independent-check](independent-check.md) | A check of the promises by a model that wrote none of the product |
| [protocol-review](protocol-review.md) | What one faulty replica or client can do to the others |
| [library-review](library-review.md) | The assumptions about libraries and the file system, checked against their source |
