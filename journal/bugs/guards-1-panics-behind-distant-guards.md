# guards-1: four panics relied on checks in other components

**Found by** a model reviewer of the protocol, by reading. Tracing found no input that reaches them in release 0.5, so the tests call the components directly.

| Panic | Its guard | Now |
|---|---|---|
| An acknowledgement with a sequence number, in `decide_request`. A final block would have stopped all replicas at every start | `check_key` answers the acknowledgement of a read-only key | It is applied like a barrier. Two lookups of the key beside it refuse the request instead of panicking |
| A trusted or certified tally without an outcome, in `certification.rs` (two lines) | `select_recipients` allows abbreviated receipts from at most f senders | `Tally` trusts no claim without its outcome, and the callers return if there is none |
| A subscription to a request outside the log, in `add_subscriber` | The router drops subscriptions during a state sync, and a checkpoint fills each result slot | It is ignored, and the client polls again |

**Tests.** `acknowledgement_that_has_a_sequence_number_is_applied_like_a_barrier`, `abbreviated_receipts_alone_certify_nothing` and `subscription_to_a_request_outside_the_log_is_ignored`.

**Cost.** None. No reachable outcome changes, so it needs no revision.
