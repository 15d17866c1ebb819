# commands-4: a feed from the present began with old changes after a restart

**Found by** a model tester, as an untried lead.

**Symptom.** All replicas restarted, first one that had been down and one with an empty disk. `watch --from-position now` began where the former had stopped, in 12 of 12 runs. It was right in 20 of 20 if all started together.

**Cause.** The present is the median of 2f + 1 replicas' certified sequence numbers, and a restarted replica reported that of its stored checkpoint.

**Fix.** A replica responds with `NotReady` until its start nonce is ordered, and then reports at least the last request before that nonce. The first fix waited for a checkpoint, which caused [resumption-1](resumption-1-late-present-of-a-feed.md).

**Not changed.** A liar, together with a replica that lags without a restart, can still make a feed start early. Its changes are true, and none is omitted.

**Test.** `restarted_replica_reports_no_outdated_position_as_the_present`.
