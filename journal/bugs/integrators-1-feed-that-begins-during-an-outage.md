# integrators-1: a feed that began during an outage omitted changes

**Found by** a model tester of integrations.

**Symptom.** A firm began `client.watch()` while its connections were down for 7 s. The feed omitted five writes that were accepted 2 s later, without an error.

**Cause.** Replicas reported their position at the query's arrival, and Python's iterators asked anew after each timeout. `selex watch`, the gateway and Rust had the same gap within one call.
A link with round trips of 0.8 s sufficed.

**Fix.** Each replica records from which time of its block clock each certified position applied. A client reads that clock, subtracts the time since its call began,
and asks the same replica for the position at that time. The median of 2f + 1 is not later than a correct replica's. Python's iterators make one call without a timeout.
The gateway counts from the request's arrival at its machine.

A restarted replica rebuilds the record from its checkpoint and the blocks before its start nonce, with 2 s added for backdated blocks. So
[commands-4](commands-4-present-after-a-restart.md) and [resumption-1](resumption-1-late-present-of-a-feed.md) stay fixed. It has no position for a time before that checkpoint,
and then counts as the earliest. If f + 1 have none and no median appears for 10 s, the call fails with `WatchError::UnknownStart`.

**Not built.**
- An error if the responses are late. No threshold is safe, since a checkpoint can follow a write at once, and slow links would never start.
- The call's age in the query. It does not cover the query's own delay.
- The times of the history's chunks. They are running times, which stop with the cluster, so a feed would start as much too early as the outage lasted.

**Tests.** `feed_that_begins_during_an_outage_starts_before_it` and the two after it in crates/selex-client/tests/mock_cluster/feed.rs,
`late_query_gets_the_position_at_the_start_of_its_feed` in the simulator, and `test_iterators_that_begin_during_an_outage_omit_no_change` and the one after it in Python.

**Cost.** The queries `FeedClock` and `FeedStart`, a second round trip at a feed's start, and up to 1 MiB per replica. A feed starts early by 2% of its wait, which covers the clocks' slew.
With round trips of 2 s, the second query made `selex watch` exceed its 10 s for the first position, so it now fails only after 20 s.

**What remains**, from the code. The wait is measured by the client's monotonic clock, which stops while its machine is suspended. A restarted replica trusts the block time of
its checkpoint, which a faulty leader can backdate by up to 2 s.
