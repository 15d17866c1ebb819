# operator-16: the stop for an upgrade expires the keys of a cluster without sessions

**Found by** a model tester of the operations.

**Symptom.** Release 0.2 restored a cluster, which had no request before a stop of 48 hours. After the upgrade, a keyed deposit applied again.

**Cause.** The running time starts at the sessions' last use, and a restore drops the sessions. It then starts at the present block time, which includes the stop.

**Fix.** The time before the stop is in the state until the first block after it. While a restored state of release 0.1 or 0.2 has no sessions, proposers mark even an empty block as one of
this release. The first marked block starts the running time at its predecessor's time. The mark is needed because a replica also applies the earlier release's last blocks again, whose
roots must not change. A replay of the history has no blocks, so it takes the running time of the upgrade from the first record, and the expiry of the earlier keys is set only then.

As a second defense, the tables of release 0.2 are read for 24 hours after the upgrade. An expired entry in them with the request's operation gives an unknown outcome.

Starting at 0 was rejected: stored expiry times are block times, so old reservations and trade identifiers would last for decades.

**Tests.** `stop_for_an_upgrade_is_no_running_time_in_a_state_without_sessions`, `empty_block_of_an_earlier_release_keeps_the_rules_of_a_state_without_sessions`,
`repeat_of_revision_1_has_no_effect_although_the_stop_for_the_upgrade_expired_its_key` and `write_in_two_notations_applies_once_across_an_upgrade_without_sessions`.
The case's script, with release 0.2 and a stop of 48 hours, now gets the first reply.

**Cost.** For those 24 hours, any cluster from release 0.2 may give an unknown outcome for a deliberate reuse of an expired key with the same operation.

**What remains.** If the earlier release never started the restored cluster, its state has the time 0, and no file of it has the backup's time. So `selex migrate` has nothing to record.
A faulty first leader can also omit the mark, and release 0.3 sets none. The time since the backup, or the stop, then expires the keys of shared writes, the reservations, and the identifiers of netted or cancelled trades.
Restoring the backup with this release avoids that.

**Expected to fail:** `shared_write_applies_once_across_an_upgrade_without_sessions`.

**From revision 4,** [earlier-keys](../earlier-keys.md) replaces this mechanism and its expected failures: a repeat that is not matched gets an unknown outcome and no effect.
