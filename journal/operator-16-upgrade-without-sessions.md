# operator-16: the stop for an upgrade expires the keys of a cluster without sessions

**Found by** a model tester of the operations.

**Symptom.** Release 0.2 restored a cluster, which had no request before a stop of 48 hours. After the upgrade, a keyed deposit applied again.

**Cause.** The running time starts at the sessions' last use, and a restore drops the sessions. It then starts at the present block time, which includes the stop.

**Fix.** The tables of release 0.2 are read for 24 hours after the upgrade. An expired entry in them with the request's payload now gives an unknown outcome, so
the repeat has no effect. Two designs that would correct the time itself were rejected:

- *A time from before the stop.* Such a state has only its block time, which the first block after the stop overwrites. Its format cannot gain a field without changing old roots.
- *Starting at 0.* Stored expiry times are block times, so old reservations and trade identifiers would last for decades.

So the stop still expires such a cluster's keys of shared writes, its reservations, and the identifiers of its netted or cancelled trades. A repeat in
another notation is not recognized either. The runbook avoids all of this with one call before the stop.

**Tests.** `repeat_of_revision_1_has_no_effect_although_the_stop_for_the_upgrade_expired_its_key`.

**Cost.** For those 24 hours, any cluster from release 0.2 may give an unknown outcome for a deliberate reuse of an expired key with the same payload.

**Expected to fail:** `shared_write_applies_once_across_an_upgrade_without_sessions`, `write_in_two_notations_applies_once_across_an_upgrade_without_sessions`.
