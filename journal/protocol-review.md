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
