# workers2-4: a request of an abandoned block made correct coordinators panic

**Found by** a model tester of workers and storage.

**Symptom.** A pause abandoned the leader's blocks in the middle of a hot account's chain. After a price update and a checkpoint, the account's next trades made coordinators exit with
"an input that precedes the log is in the stable checkpoint", two of four at once.

**Cause.** `ProposedRequests` keeps a proposed request until the order passes its sequence number, or a spread request replaces it. A later chain whose predecessor at that number
was not spread got the abandoned request instead. That named the market's previous version, which the stable checkpoint no longer had.

**Fix.** A request that is not final is no predecessor if one of its inputs precedes the log and is not in the stable checkpoint. Any other abandoned request only makes a prediction wrong, which the worker validates.

Clearing the requests with the forecast was the suggested fix. It is not enough: the forecast also stays when it has mispredicted only which objects a request writes.
A speculation's own inputs need no check, since the ordering half derives them from a state that is at least as new as the tracking half's.

**Tests.** `abandoned_request_with_an_outdated_input_is_no_predecessor` fails with that panic without the fix. The simulator now abandons checked blocks, in
`chain_continues_while_a_third_of_its_blocks_are_abandoned` and in the random runs of even seeds. Two scripted scenarios did not reach the panic: their abandoned block had 15 requests, and a new chain took 250 to be spread.
