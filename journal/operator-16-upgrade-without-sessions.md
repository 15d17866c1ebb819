# operator-16: the stop for an upgrade expires the keys of a cluster without sessions

**Found by** a model tester of the operations.

**Symptom.** Release 0.2 restored a cluster, which had no request before a stop of 48 hours. After the upgrade, a keyed deposit applied again.

**Cause.** The running time starts at the sessions' last use, and a restore drops the sessions. It then starts at the present block time, which includes the stop.

**Fix.** None; the bug is open. The runbook says to send one call before the stop. These designs were considered, and none was built:

- *A time from before the stop.* Such a state has only its block time, which the first block after the stop overwrites. Its format cannot gain a field without changing old roots.
- *Starting at 0.* Stored expiry times are block times, so old reservations and trade identifiers would last for decades.
- *An unknown outcome for expired entries that are still stored.* Executors cannot tell this cluster from others, where a key must be new again after 24 hours.

**Tests.** None.

**Cost.** None.
