# bounds-2: lists of peers and clients had no limit

**Found by** a model tester of ordering, with a faulty peer and by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Inventories of 9 MB made calls 17 times slower | `HistoryRefusals::clients` was decoded whole. Other lists were checked only after decoding, or not at all | `deserialize_list` refuses a count above the limit before it reads an item. Each limit is one that release 0.5 already keeps as a sender | `list_of_a_peer_is_accepted_exactly_up_to_its_limit` |
| The same with lists within their limits, or with a manifest, whose size only the frame limits | A peer's rate limit charged every byte as if it were copied | Each 16 bytes of lists count as an item, of which a peer has a million per second | `message_with_many_entries_costs_more_than_one_with_as_many_bulk_bytes` |
| By reading: a compressed proposal could have two million empty references | Only the sum of their lengths was limited | Its lists, and that of a block response, are limited in the same way | `compressed_block_has_no_more_references_or_batches_than_a_block_has_requests` |
| A leader padded the logs to 249 MB | No voter checked `chain_segments` or the size of an abort vote | Such a block is invalid. Its decoder is unchanged, since final blocks must stay readable | `block_with_padded_hints_or_votes_is_invalid` |
| A correct leader built a block of 4,325,286 bytes, which fails the assertion on `MAX_BLOCK_BYTES` | Abort votes had to fit a fixed reserve of 64 KiB | The requests get the space that the votes leave | `full_block_has_space_for_the_largest_abort_votes` |
| Subscriptions without a registered key took 2.7 GB; all 16,384 connections would take 3.4 GB | Each key was stored twice, once in a table that never shrank | A connection keeps 8 bytes per key, and frees them when it closes: under 200 MiB in all | `subscriptions_of_all_connections_take_under_200_mib` |

A total limit on subscribed keys was the first idea. But a client does not notice that a replica ignores a key, so whoever filled the limit would have slowed every gateway.

**Fuzzing.** The targets `replica_link`, `worker_link`, `client_link` and `object_delta` ran for 2 minutes each under a limit of 256 MB: 3.2 to 4.8 million inputs, at most 31 MB, and no failure.

**Cost.** A manifest with 8,192 partitions uses 4 ms of its sender's rate limit. A forwarded request of a new session needs two lookups and a binary search instead of one lookup.
