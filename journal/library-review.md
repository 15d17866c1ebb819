# Review of the assumptions about libraries and the file system

A reader who wrote none of the code compared it with the source of commonware-consensus 2026.10.0, rustls 0.23.49,
tokio-rustls 0.26.6 and axum 0.8.9. "Holds" means that reading found no mismatch; it is not a test result. No fault
below was observed in a run, and no cost was measured.

## Mismatches, all fixed

| Assumption | What the source does | Fix | Test |
|---|---|---|---|
| The gateway's recovered idempotency keys are durable | It read segments without a sync. After a kill between write and sync, a repeat sent the request, a power loss could remove its key, and a second repeat would execute again | Sync before reading | `segment_that_cannot_be_synced_is_not_recovered` |
| The outbox overflows only with outputs that the engine repeats | The resolver answers every request (`commonware-resolver` `p2p/engine.rs`, `handle_network_request`), so one peer could fill the outbox during a slow write. Notarize and finalize votes are not repeated | Resolver messages stop at a quarter of the capacity | `resolver_responses_do_not_displace_a_vote` |
| A block response has about 1 MiB | Only the sender enforced that. A 9 MiB frame holds over 100,000 empty blocks, all hashed in one step | The receiver enforces the sender's rule | `block_response_may_not_exceed_the_largest_correct_one` |
| Tokio's budget bounds one connection's turn | It counts socket reads, and each is up to 64 KiB, so a turn could decrypt 8 MiB of minimal records that complete no frame | Each such record counts against the budget | `many_records_without_a_frame_do_not_hold_the_thread` |
| The limit of 4096 connections protects clients | One anonymous host could hold them all | 1024 for each address | `one_host_cannot_take_every_connection` |
| hyper times out incomplete headers | It needs a timer, and `axum::serve` sets none | An accept loop with a 30 s timeout and 10,000 connections | `connection_with_incomplete_headers_is_closed`; the connection limit has no test |

The first four tests were also run without their fixes, and failed.

## commonware-consensus

Paths are under `src/simplex/`.

| Assumption | Source | Result |
|---|---|---|
| A vote is in the journal before its send, so holding it for the next write makes it durable | `actors/voter/actor.rs`: `sync_journal` precedes `notify`, which asserts it | Holds |
| A certificate that contains a local vote cannot overtake that vote | `publish_vote` sends in the call that gives the vote to the batcher; the outbox keeps order | Holds |
| Replay reports certificates and certifications again, and casts no vote | `actors/voter/actor.rs`, `run` | Holds |
| A dropped verify or propose reply causes no nullify vote | It latches a timeout, but `SkipPolicy::Disabled` makes the budget 0 (`engine.rs`; `state.rs`, `has_skip_budget`) | Holds |
| No replica votes ahead of a certified parent, which the restart rule needs | Only the incoming leader may (`state.rs`, `is_handoff_parent`), and the default `prepare` returns `Wait` | Holds |
| The next leader cannot occupy the single verification slot early | `try_verify` needs a certified parent and the nullifications after it | Holds |
| A peer cannot reach the panics on duplicate or conflicting local votes | `actors/batcher/round.rs`: `add_network` requires signer = sender, and the node drops frames from its own slot | Holds |
| Malformed messages, other epochs and bad certificates are reported, not panics | `actors/batcher/actor.rs`, `run` | Holds |
| Votes for far views take no memory | `mod.rs`, `admits_vote`; certificates are verified before they are stored | Holds |
| The configuration passes the assertions | `config.rs`, `assert`; `Config::validate` keeps `fetch_timeout` above zero | Holds |
| An epoch starts from a genesis floor and an empty journal | `Journal::start_epoch` precedes `Engine::start`, and one batch has both | Holds |

One exception to "signs nothing unless asked", not fixed: `construct_finalize` withholds a vote behind a nullify vote of
the same term, and a later message can release it. After a restart, that can happen before the restart rule completes.
It is safe with a current disk. With an old one, the replica already counts among the f faulty ones.

## The file system

| Assumption | Code | Result |
|---|---|---|
| A file's directory entry is durable before its contents count | `Writer::write` waits for preallocation; `AppendFile::sync` syncs the directory once | Holds |
| Data left by a killed process is synced before it is believed | `FileDisk::read_file`, `Journal::replay` | Holds; the gateway is above |
| A torn tail is never extended, and a reused segment's old batches never pass | A new file or segment at each start; salt and offset in the checksum | Holds |
| The segment with the vote state is not reused before its successor is durable | `Log::reserve_free_file` | Holds |
| Pages are durable before records, and records before removals | `objects/writer.rs`, `sync` | Holds |
| An undone removal of a journal file is harmless | `recover_index` drops versions without pages; a checkpoint is verified against its root | Holds |
| A failed write or sync is never retried | `FailStop`; the agreement task returns the error | Holds within a process |

Not fixed: after a failed `fsync`, Linux can keep the unwritten pages cached as clean. A restart without a reboot may then
read a journal frame that is not on the disk. Such a disk has to count as faulty.

## rustls

| Assumption | Source | Result |
|---|---|---|
| The handshake signature is checked against the presented key | `webpki/verify.rs`, `verify_tls13_signature_with_raw_key`; the dialer compares the key before its first byte | Holds |
| No resumption and no early data | `server/builder.rs`: `max_tls13_tickets` and `max_early_data_size` are 0, so a client cannot request tickets | Holds |
| Input is bounded | 64 KiB of handshake (`msgs/deframer`); 32 empty records in a row (`conn.rs`) | Holds |
| Without a buffer limit, a peer cannot grow the output with key updates | `common_state.rs`: one queued reply, and `TemperCounters` | Holds |
| Keys are refreshed before the cipher's limit | `conn.rs`, `maybe_refresh_traffic_keys` | Holds |

## Remaining limits

- Four addresses can still take every client connection of a replica, since connections are anonymous.
- Nothing limits the rate of a peer's small agreement messages, or of a client's heartbeats. They get a bounded turn each.
- The gateway had no timeout for a body, which only a caller that passes the access check could use. It now has one of 30 s.

## Readability

`duplicates` listed 47 pairs. Of the 40 largest, most are imports, constants, trait signatures or test setup, and none was
merged. It missed three copies of creating, locking and syncing a directory, which are now `selex-filesystem`. A search
found one unused function and one unused dependency. No Rust file exceeds 400 lines, and none was split.

## Not reviewed

- The coordinator, the worker's state machine, the client, the operations and the benchmark, beyond searches for words.
- The library's resolver and journal internals, and each assertion in `actors/voter/{state,round}.rs`.
- Functions with one-word names (`prune`, `finalize`, `penalize`) and the workload `three_liars` keep their names.
