# Journal

One file for each design decision: the problem, the options with their measurements, what failed, and the choice. An entry describes
the code at the time of its decision, and a later entry may replace it. [The manual](../README.md#documentation) describes the present.

## Agreement

| File | Subject |
|---|---|
| [agreement-engine](agreement-engine.md) | Running Simplex as a synchronous state machine, without the library's runtime |
| [agreement-leaders](agreement-leaders.md) | Replacing and skipping silent, slow and demoted leaders |
| [exit-after-a-pause](exit-after-a-pause.md) | A feedback in the peers' lag limit that ended a resumed replica |
| [agreement-latency](agreement-latency.md) | Checking a block on arrival, sockets on agreement's thread, and why votes are not batched |
| [light-load-latency](light-load-latency.md) | The stages of a wait, protocol threads that leave busy cores, and why blocks are not more frequent |
| [agreement-tests](agreement-tests.md) | Testing agreement on a simulated clock |
| [block-pacing](block-pacing.md) | The block interval, pinning and memory as a replica's overhead |
| [block-time](block-time.md) | Block time that survives wrong system clocks |
| [running-time](running-time.md) | A clock for retention, and revisions of the rules |

## Requests

| File | Subject |
|---|---|
| [admission](admission.md) | Admission under overload, and fairness between clients |
| [admission-two-controllers](admission-two-controllers.md) | Admission with a window and a cost, hot objects, and refusals |
| [flooding-clients](flooding-clients.md) | Bursts, floods with a high weight, and single long waits under overload |
| [short-timeouts](short-timeouts.md) | Admission by the time until the reply |
| [replies-to-refused-requests](replies-to-refused-requests.md) | Why ordered calls missed a short timeout at ten times the capacity |
| [deadlines](deadlines.md) | Signed deadlines, and sessions without the client's clock |
| [evicted-sessions](evicted-sessions.md) | Proving that a request in an evicted session was never ordered |
| [client-retries](client-retries.md) | When the client polls and retries |
| [client-overload](client-overload.md) | One poll rule, the retry budget, and why an overloaded client accepted nothing |
| [idempotency-keys](idempotency-keys.md) | Where the evidence for idempotency keys and trade identifiers is stored |
| [one-outcome-per-key](one-outcome-per-key.md) | One outcome per key for rejections, aborts, quoted keys and other notations |
| [earlier-keys](earlier-keys.md) | An unknown outcome in place of searches for the keys of releases before 0.4 |
| [growing-tables](growing-tables.md) | Tables of idempotency keys and trade identifiers that grow with their contents |
| [gateway-defaults](gateway-defaults.md) | The generated token, monitoring on loopback, and the integer types of the OpenAPI document |
| [gateway-idempotency](gateway-idempotency.md) | The gateway's idempotency keys across restarts |
| [client-overhead](client-overhead.md) | The latency that the gateway and blocking Python calls add |
| [feed-positions](feed-positions.md) | Why a feed's position names its cluster, and how it advances without changes |
| [feed-start-by-a-barrier](feed-start-by-a-barrier.md) | Why a feed starts at an ordered request instead of a time, and which sequence numbers it refuses |
| [shared-feed-scans](shared-feed-scans.md) | How thousands of lagging feeds share their reads, and what they still cost live requests |
| [sweep-priority](sweep-priority.md) | Why a sweep's tasks yield for a bounded number of requests, and do not lengthen the block interval |
| [replayed-reads](replayed-reads.md) | Replays of reads that no session retains |

## Execution

| File | Subject |
|---|---|
| [risk-arrays](risk-arrays.md) | Risk arrays and their kernel, options, expiry, and trades of several legs |
| [datasets](datasets.md) | Large files outside the order, and which version a request reads |
| [load-balancing](load-balancing.md) | Moving single requests, steered by the proposer |
| [placement-rules](placement-rules.md) | Running a request where its bytes are stored |
| [fetches-in-an-overload](fetches-in-an-overload.md) | Why the bytes per request doubled, which tasks move between workers, and busy sources |
| [object-sizes](object-sizes.md) | How the selector learns an object's size |
| [speculation](speculation.md) | Execution during agreement |
| [value-speculation](value-speculation.md) | Executing one object's writes in parallel, on predicted inputs |
| [receipts-and-confirmations](receipts-and-confirmations.md) | Abbreviated receipts, and one confirmation per block |
| [tracking-and-worker-overhead](tracking-and-worker-overhead.md) | The CPU time per request of the tracking thread and the worker |
| [compact-receipts](compact-receipts.md) | Receipts in one buffer per peer, with 16-byte digests |
| [tracking-per-block](tracking-per-block.md) | One array of descriptors per block, and what causes long log syncs, hedges and replays |
| [encoded-outcomes](encoded-outcomes.md) | Outcomes as slices, tasks in batches, bytes by message, the tail, and the rates of feeds and the archive |
| [useful-hedges](useful-hedges.md) | Hedging only if the hedge probably wins, and no replays for slow persist jobs |
| [hedging](hedging.md) | Hedging, and suspicion per worker |
| [slowest-executor](slowest-executor.md) | Backup tasks for a silent worker, and earlier hedges |
| [hedging-with-idle-capacity](hedging-with-idle-capacity.md) | Hedging slow machines while threads are idle, and a model of stolen time |
| [suspicion](suspicion.md) | Keeping lateness from causing more lateness |
| [redundant-work-under-overload](redundant-work-under-overload.md) | How substitutes and repeated signature checks amplified an overload, and their limits |
| [probing-demoted-replicas](probing-demoted-replicas.md) | Keeping a replica demoted while it lies |
| [fault-latency](fault-latency.md) | Latency while replicas are faulty |
| [worker](worker.md) | The worker's CPU budget and design |
| [worker-cpu-time](worker-cpu-time.md) | The roofline of a load, a fetch and a hand-off, and where one machine's cores go |
| [one-machine-profile](one-machine-profile.md) | Where a replica's three cores go; pinned execution threads, the block interval and prefetched quotes |
| [wide-reads](wide-reads.md) | The cost of moving object bytes between workers |
| [page-faults](page-faults.md) | First touches of memory that stalled requests |
| [poison-requests](poison-requests.md) | Requests that crash or hang the service |
| [stalls-and-lost-outcomes](stalls-and-lost-outcomes.md) | Aborting a hang in two steps, and accepted requests whose input is lost |
| [lost-inputs-without-guesses](lost-inputs-without-guesses.md) | Rejecting only the requests after a listed loss |
| [refusing-earlier-aborts](refusing-earlier-aborts.md) | Refusing data with an abort of an earlier release that no checkpoint covers |

## The coordinator and the network

| File | Subject |
|---|---|
| [coordinator-design](coordinator-design.md) | Decisions on paper, before anything ran |
| [coordinator-components](coordinator-components.md) | Splitting the coordinator into components with private state |
| [coordinator-throughput](coordinator-throughput.md) | The coordinator's time per request |
| [two-halves](two-halves.md) | Ordering and tracking on separate threads, and the experiments on the rig |
| [coordinator-overload](coordinator-overload.md) | Why overload lowered the accepted rate, and the client's congestion window |
| [embedded-thread-layout](embedded-thread-layout.md) | An inconclusive comparison of thread layouts for short requests on one machine |
| [high-request-rates](high-request-rates.md) | Many short requests on few cores |
| [short-requests](short-requests.md) | The CPU budget of `many_objects`, and experiments with scheduling and signatures |
| [replica-threads](replica-threads.md) | The threads of a coordinator's process |
| [transport](transport.md) | Connections, framing and batching |
| [write-pacing](write-pacing.md) | Pacing the writes of busy connections, and rare heartbeats on idle ones |
| [containers-and-service-users](containers-and-service-users.md) | Read-only configuration, PID 1, file owners, idle HTTP connections and the shared cache |
| [slow-links](slow-links.md) | Why a restart behind slow links queued repeated responses |
| [congested-refills](congested-refills.md) | One window per source, and why a replica on a congested link executes the writes of its buckets |
| [reply-credit](reply-credit.md) | One `Client` and one gateway at high rates, and one timeout for connections |
| [retention-limit](retention-limit.md) | What happens to the replies that killed programs leave |
| [rig](rig.md) | What limits the request rate on separate machines |
| [request-path-third-figures](request-path-third-figures.md) | The figures after the rebuild of both halves, the worker and the client |
| [release-0.4-figures](release-0.4-figures.md) | The figures that releases 0.3 and 0.4 published |
| [release-0.5-figures](release-0.5-figures.md) | The figures of release 0.5 on one machine, beside release 0.4 and the baseline |
| [release-0.5-full-size](release-0.5-full-size.md) | The rebuilt request path on 200 machines, and the pinning of workers |
| [manual-and-constants](manual-and-constants.md) | A shorter manual, and shared timeouts |
| [one-client](one-client.md) | What limited one `Client`, one link and one set of queues for its windows, and late calls under overload |
| [connection-shards](connection-shards.md) | Serving 10,000 client connections, and what a connection costs a client |
| [relayed-replies](relayed-replies.md) | One reply through the entry replica, with authenticators; narrow polls; distrusted replicas |
| [entry-replicas](entry-replicas.md) | Sending a request to one replica, and proposals that refer to its batches |
| [silence-probes](silence-probes.md) | Telling a failed entry replica from a slow cluster, so that a delay does not multiply the load |
| [reply-window](reply-window.md) | A window on large replies, and no polls while they are on their way |
| [client-packets](client-packets.md) | Time queries, retries after refusals, TCP acknowledgements, heartbeats and redials |
| [connection-limits](connection-limits.md) | Floods of connections and of agreement messages |
| [local-ports](local-ports.md) | Choosing the ports of local clusters |
| [status](status.md) | What "serving" means |
| [status-as-callers-see-it](status-as-callers-see-it.md) | Late replies, partial outages and the readiness of a gateway |
| [status-under-overload](status-under-overload.md) | How waits, refusals and the age of prices are measured, and alerts with a liar |
| [health-after-a-start](health-after-a-start.md) | Proving that a checkpoint is from after a replica's start |

## Stored data

| File | Subject |
|---|---|
| [appended-entries](appended-entries.md) | Tables that append their entries, so that a fetch carries insertions instead of pages, a day's keys, the worker's overhead, and longer segments of hot chains |
| [worker-data-flow](worker-data-flow.md) | The allocator, deltas from the first changed byte, batched fetches, the store's index, and the start of a hot account |
| [page-diffs](page-diffs.md) | Where the bytes of a keyed write go: diffs of pages, a smaller key index, and staggered checkpoints |
| [result-proofs](result-proofs.md) | The proof of one result, and the evidence of a demotion |
| [history-tree](history-tree.md) | A Merkle tree for each chunk of the history, and its readers at 200,000 requests/s |
| [object-store](object-store.md) | A page log instead of fjall or redb |
| [incremental-writeback](incremental-writeback.md) | Writing bulk data in small chunks, so that the agreement log's syncs do not wait |
| [checkpoint-tables](checkpoint-tables.md) | Base and delta tables |
| [two-level-checkpoints](two-level-checkpoints.md) | Certified and stable checkpoints, and budgets for copies |
| [checkpoint-jobs](checkpoint-jobs.md) | Spreading a checkpoint's jobs, and storing changed pages without a load |
| [staggered-checkpoints](staggered-checkpoints.md) | Why replicas do not stagger their checkpoints, and where the disk bytes go |
| [outdated-copies](outdated-copies.md) | Standbys' outdated copies: verification, pruning and full disks |
| [checkpoint-reader](checkpoint-reader.md) | Reading a checkpoint and the history from replicas that may lie |
| [verified-loss](verified-loss.md) | Why a backup asks the cluster whether an object is lost |
| [silent-rollback](silent-rollback.md) | Refusing a restore, an import or a settlement that would undo or repeat accepted requests |
| [history-on-disk](history-on-disk.md) | Keeping the history on every replica's disk |
| [history-limits](history-limits.md) | Refusing clients before their records displace others, with and without an archiver |
| [history-completeness](history-completeness.md) | How a replica knows that it has the history and the certificates, and the refill rate |
| [stored-data](stored-data.md) | Opening the data of release 0.1 |
| [safe-to-stop](safe-to-stop.md) | One decision on whether a process may stop, and drains that outlast links |
| [replicated-archivers](replicated-archivers.md) | Archivers' identities and positions as replicated state |
| [revision-5](revision-5.md) | Executing by the activated revision, and the conversion of wire version 7 |
| [writing-files](writing-files.md) | One writer for files, on volumes and network file systems |

## Services

| File | Subject |
|---|---|
| [margin-service](margin-service.md) | The layout of a portfolio, and the simulated cost |
| [position-subtotals](position-subtotals.md) | A trade that does not read the earlier lots |
| [margin-rules](margin-rules.md) | Profit and loss, units and trade identifiers |
| [trade-tables](trade-tables.md) | Trade identifiers in the growing table, their migration, and the time of `close_out` |
| [balanced-book](balanced-book.md) | One rule for the book, what a lot records of its counterparty, and refused amendments |
| [removing-instruments](removing-instruments.md) | Removing expired instruments without a request for each lot, and reservations with legs |
| [settlement](settlement.md) | Settling the book at one position in the order |
| [largest-market](largest-market.md) | Why a shared object may have 24 MiB |
| [csv-import-export](csv-import-export.md) | Streaming the import and the export |
| [import-refusals](import-refusals.md) | What the import refuses |
| [import-skipped-rows](import-skipped-rows.md) | One rule for titles and footers, control totals, and implausible lot prices |
| [generic-tools](generic-tools.md) | Commands, gateway and benchmark for any service |
| [checking-risk-arrays](checking-risk-arrays.md) | Facts against which an import and an upload check risk arrays |
| [disclosure](disclosure.md) | What a key may learn from proofs and repeats |
| [fuzzing](fuzzing.md) | Fuzzing the changed decoders under a cap on memory |

## Testing and measuring

| File | Subject |
|---|---|
| [simulation](simulation.md) | The seeded simulation, and what it found |
| [planted-bugs](planted-bugs.md) | Whether the tests find planted bugs |
| [changed-tests](changed-tests.md) | Whether changed tests are as strict as before, and scenarios that depended on their seed |
| [cost-after-recovery](cost-after-recovery.md) | Comparing each random run with a new cluster |
| [checker](checker.md) | Checking a recorded history in parallel |
| [load-generator](load-generator.md) | The load generator and the benchmark's method |
| [trading-day-benchmark](trading-day-benchmark.md) | Keys in the benchmark and the checker, the soak's seed, and the profile of `trading_day` |
| [baseline](baseline.md) | The baseline commit and its figures |
| [fault-runs](fault-runs.md) | Soak, power loss and fault timings |
| [scaling](scaling.md) | Runs on many machines |
| [measuring-on-many-machines](measuring-on-many-machines.md) | Sleeping executions, one command per machine, and the load generator's own delay |
| [release-0.1-one-machine](release-0.1-one-machine.md) | Release 0.1's final figures on one machine, with and without faults |
| [release-0.1-full-size](release-0.1-full-size.md) | Release 0.1's final figures on 170 machines |
| [release-0.2-separate-machines](release-0.2-separate-machines.md) | Release 0.2's figures on the slice, the rig and the full size |
| [release-0.3-separate-machines](release-0.3-separate-machines.md) | The final figures beside earlier code on the same machines |
| [one-machine-figures](one-machine-figures.md) | The runs on one machine after the speed work, and release 0.2's figures |
| [full-size-with-faults](full-size-with-faults.md) | 40,000 requests/s with three faulty replicas, a state sync that repeated, and what limits the latency |
| [independent-check](independent-check.md) | A check of the promises by a model that wrote none of the product |
| [protocol-review](protocol-review.md) | What one faulty replica or client can do to the others |
| [library-review](library-review.md) | The assumptions about libraries and the file system, checked against their source |
| [constants-and-control-loops](constants-and-control-loops.md) | The counts of constants and control loops, and what was deleted |
| [client-identities](client-identities.md) | Owners that the order resolves, and identifiers that already own a portfolio |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes after release 0.3 cost |
| [cost-of-the-fixes-of-0.6](cost-of-the-fixes-of-0.6.md) | What the fixes after release 0.5 cost |
| [separate-connections](separate-connections.md) | A benchmark with separately connected firms, its baseline, and the generator's cost |
| [checker-dependencies](checker-dependencies.md) | The checker runs writes by their dependencies |
| [request-path-first-figures](request-path-first-figures.md) | The speed changes after release 0.4, measured together on a noisy host |
| [request-path-second-figures](request-path-second-figures.md) | The later speed changes, measured together: no higher saturated rate, and better short timeouts |
| [ordering-per-batch](ordering-per-batch.md) | Vectorized signature checks, and fewer passes on the serial thread |
| [ordering-fast-path](ordering-fast-path.md) | Ordering the usual request without the pool and its tables |
| [signatures-without-avx512](signatures-without-avx512.md) | Longer batches instead of own curve arithmetic, and compressed headers of forwarded requests |
| [rolling-upgrades](rolling-upgrades.md) | Negotiated wire versions, and a command that activates a revision |
| [incremental-backups](incremental-backups.md) | Backups that fetch only changed pages, and loads of one share |
| [parallel-start](parallel-start.md) | Opening the stores on all cores |
| [workers-and-sites](workers-and-sites.md) | Durability by bucket, drains, and the loss of a site |
| [operations-on-real-processes](operations-on-real-processes.md) | Writing ahead of blocked checkpoints, leases that move, a distant replica, and the figures of upgrades, sites and restarts |
| [lost-votes](lost-votes.md) | Lost votes stopped ordering for seconds |
| [several-keys](several-keys.md) | Keys with their own roles, read-only keys without sessions, and the gateway's reload |
| [owner-index](owner-index.md) | Listing a firm's portfolios without reading the book |
| [forbidden-request-limit](forbidden-request-limit.md) | Unsigned requests used up a client's limit on forbidden requests |
| [time-profile-of-release-0.5](time-profile-of-release-0.5.md) | Where the time goes at 40,000 requests/s on 136 machines |
| [connected-firms-on-many-machines](connected-firms-on-many-machines.md) | The same with relayed replies, an overload of the slice, and the full size for release 0.6 |
| [review-of-panics](review-of-panics.md) | The panics that release 0.5 added, and what can reach them |
| [limits-on-idle-cores](limits-on-idle-cores.md) | Hanging disks, refills, restarts and long outages, measured on real processes |
| [release-0.6-final-check](release-0.6-final-check.md) | The checks after the last change of release 0.6 |

## Bugs

Each bug found in release 0.3 or later has one file in [bugs/](bugs), whose name starts with its identifier: `K2-`, or the finder's part and a number, such as `storage-1-`.
It says who found the bug, how it showed, its cause, the fix, its test and what remains. [ordered-aborts](ordered-aborts.md) is the redesign behind several of them.
