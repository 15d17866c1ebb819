# commands-13: a backup over a long round trip got no lease

**Found by** the runs for [commands-11](commands-11-status-over-a-slow-link.md).

**Symptom.** With a round trip of 1.6 s, one of three backups failed with "0 replicas leased height 527". With 2.2 s, one of two runs failed so, despite `--timeout 60`.

**Cause.** Replicas keep the objects of two stable checkpoints, which are 1 s apart. They had pruned each offered one before the request for its lease arrived.

**Fix.** After refusals at two heights, the reader leases the height that it extrapolates from them. Replicas already granted leases of future heights, and a lease keeps all later checkpoints, so a later offer can be leased.
A lease with each offer would have needed no estimate, but the archiver also asks for offers, and would then delay the deletion of old versions.

**Cost.** None unless leases are refused twice. Each further refusal then takes one more query.

**Test.** `backup_succeeds_if_each_offer_is_outdated_before_its_lease`.
