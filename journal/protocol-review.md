# A second reading of the protocol

The question was what one faulty replica or client can do to the others, after deadlines, speculation, hedging, two-level checkpoints,
the history, idempotency keys and overflow checks were added. The reader had written none of the coordinator, the worker or the drivers.

**Read in full, without their tests:** the coordinator and the worker in `selex-protocol`; their drivers, the crash log and the supervisor
in `selex-replica`; `selex-service`; the client's tracker, clock, change feed and status; agreement's node, block clock, pacemaker,
chain and driver; the transport's framing and queues; the history store; the message types; the gateway's routes and access checks;
the archiver and the remote readers of `selex-operations`; the margin service's authorization and descriptions of changes.

**Not read:** the object and checkpoint stores, agreement's log, TLS, the files of backup and restore, the dashboard, and the margin calculation.

No wrong answer and no loss was found.

## Fixed

Each test failed before its fix.

| Finding | Fix | Test |
|---|---|---|
| One client stopped ordering for good. It gave each replica 240 KB of requests that no other had, and replaced each by an attempt with an infinite deadline. Every leader proposed them, and every voter counted them as padding. Acknowledging past them has the same effect until their deadline | A proposer includes at most 65 KiB of requests that would get no sequence number. Checking the newer attempt would have closed only one way. Leaving them all out would have delayed `NumberReused` and `Unauthorized` until the deadline | `client_cannot_make_correct_leaders_pad_their_blocks` |
| A firm could share another's trade tables, and fill them. A companion's identifier omits 6 bits of an invertible hash of its parent, so about 31 portfolio numbers have the companions of any given one | Creating such an object fails with `ObjectIdConflict`, at about 31 lookups per creation. A cryptographic hash would not help: 32 bits are fixed by the bucket, and the other 26 can be searched | `client_cannot_create_an_object_with_the_companions_of_another` |
| A panic in `authorize` ended the coordinator, before any signature was checked. `get_required_logic_version` and `name_shared_update` were unguarded too. No input is known that makes the margin service panic there | All three go through `call_service` | `panic_in_authorization_fails_only_its_request`, for the first |
| A peer could reorder its 256 workers on every tick. Each change clears the owners of up to 4,096 buckets, and each then takes 256 hashes. That cost was counted, not timed | A change costs 20 ms of a limit per worker | `peer_with_many_workers_can_change_them_only_rarely` |

`overload_with_short_requests_ends_no_process_and_leaves_no_request_unanswered` is new. With the overflow of the lag estimate planted
again, it failed on 2 cores and passed on 32, in one run each. It takes 37 s and 10 s there.

## Confirmed and left

A voter may have applied a block that its leader had not. If that block takes the effect from over 96 KiB of the leader's pooled
requests, the voter abstains. In the simulation with the production agreement and four replicas, a client did so every 50 ms. Another
client's median latency rose from 9 ms to 13–15 ms, and its maximum from 19 ms to 93–105 ms. Some of those requests were ordered and
executed, which is part of the rise. A proposer would have to apply its unapplied blocks to a copy of the sessions to prevent it.

## Suspected, not tested

- A peer's `Missing` messages open up to 256 searches on each replica. Replicas that do not maintain those objects then send `Missing`
  themselves, so one peer can cause thousands of messages per second on each link, and errors that are counted against correct peers.
- Any registered client can make status say "overloaded", with requests that are refused as premature.
- A source's wrong bytes count toward the measured cost of the request that fetched them, until that source is demoted.
- An execution that gets no CPU time for 10 s is recorded as hung. If that happened to one request on f + 1 correct replicas, f liars
  could have it aborted after another correct replica had replied.
- A backup calls an object lost when 2f + 1 replicas answer without it. The 2f that do not maintain it always do, so one liar suffices
  while all correct holders are unreachable for the whole timeout.
- A client's key tables can grow to 2 GiB, and are outside its object quota. They never shrink.

## Checked against a library's source

`Node::find_ancestry` advances the block clock to a proposal's parent, which since the lookahead need not be notarized. In
commonware-consensus 2026.10.0, `optimistic_ancestry_payload` accepts a parent only with a certificate, or with this replica's own
verification and vote. So a leader cannot move the clock with a parent that was refused.

## A third reading

Another reader, who had written none of it, read the changes after release 0.2: running time and revisions, idempotency keys, start nonces,
the history's completeness, stalls, lost inputs, the coordinator's two halves, and abbreviated receipts. Not read: the tracking half's driver,
the history's index and serving, most of the selector, and the standbys.

### Fixed

Each test failed before its fix.

| Finding | Fix | Test |
|---|---|---|
| An accepted write became `Aborted`, with one liar. A replica's first worker timed out, its second returned, and its coordinator restarted. The first worker's record then stood for the replica, while the other two had stalled too | With several workers, a timeout of elapsed time counts only for a request from after the coordinator's start. A timeout of CPU time has its own record, and always counts | `timeout_on_one_worker_does_not_abort_the_accepted_result_of_another` |
| A state sync discards the results of the later requests, but they still counted as never executed. So the replica could state a hang, or that it never had a result, after its own reply | They count as repeated, as after a restart | `request_that_a_state_sync_applies_again_may_have_had_a_result`, a unit test |
| After a loss beyond f, correct replicas gave one request two outcomes, in 3 of the first 280 seeds of the load test. A write that changes nothing leaves a version with its predecessor's digest. All workers answered that they lacked it, but one later took the predecessor for it | Another version is only the base of a fetch | `lost_version_does_not_return_through_an_older_one_with_its_digest` |

For the first, asking every worker before the statement is not enough: a first attempt that returns leaves no record, and a record for each
would be a sync per request. For the third, a search that also matches digests is not enough: the predecessor can be rebuilt after the search.
A promise in the worker's memory ends with a restart. The price is a round trip without pages, where an executor has an older version and no
write since then has changed anything. It was not measured.

`selex abort` had never run. The test of a forced abort now calls it, and it worked unchanged.

### The simulation's checks

- The model accepted `Aborted` for any request. It now does so only after a timeout of that request.
- A call that failed counted as answered. A call without a timeout, whose deadline the client can renew, must now end with f + 1 replies,
  unless its key may be invalid.
- Nothing on disk was checked above 1,000 objects. Such a state is now checked once per stable checkpoint, for one voter's claims, and at each
  report of health. A sample at every step was tried first. It still iterated over all objects, and one scenario had not ended after 9 minutes.
- Two new tests fail without the lower bound on a block's time, and without the comparison of a speculation with its final task.

### Left, by reading

- No order of events between the halves was found that breaks a state sync.
- Once all correct replicas have timed out, one retry can return while the others abandon the request. If f replicas then fall silent,
  even a forced abort has only 2f statements, until one of them is back.
- A coordinator that has restarted does not know a worker that is neither configured nor connected, so the first fix does not cover one.
- A request counts as from after a start by its block's time, which may be 100 ms ahead. The start nonce would be exact.
- The model has no quotas, so it lets any keyed read go without a new key table.
