# K29: without an archiver, one client could push out everyone's history

[history-limits](../history-limits.md) has replaced this rule.

**Found by** a model tester, from the documents.

**Symptom.** In the simulator, 12 s of large requests from one client released another client's record within its retention. A feed that lags that far fails with an error.

**Cause.** The running hash covers whole records, so they are released only oldest first. A client's share applied only to what an archiver lacks.

**Fix.** A replica counts a client's *excess*: its bytes beyond three times those of all others, and beyond 64 KB/s per unit of its weight. Without an archiver, it refuses
the client while that excess is over half of the size limit, the history is three quarters full, and another client's call is in it. A restarted replica follows f + 1 peers.

| Other option | Why not |
|---|---|
| A fixed share, or one by weight | It refuses the largest firms of any cluster whose history is small for its traffic, and a clearing house during a settlement |
| No rate that is always allowed | The busiest firm of a quiet cluster would stop trading for hours, to serve feeds that may not lag at all |
| Release single records | It needs a running hash over digests, which changes every checkpoint's root and the archive's format |

**Tests.** `one_client_cannot_displace_the_records_of_others_without_an_archiver`, `dominant_client_stays_limited_across_a_restart_until_its_weight_is_raised`, and those in
`history/dominance.rs`. The last step of `one_client_cannot_displace_the_records_that_an_archiver_lacks` asserted this bug, and now raises the client's weight first.

With real processes and a history of 10 MB, a firm read its positions for 45 s. Another firm's feed still got its first change, which the previous commit had released.

**Cost.** A legitimate client with over three quarters of the traffic and a low weight is refused once it fills the history, until its weight is raised or an archiver runs. The inventory has one more field.

**What remains.** Traffic within those allowances looks like ordinary use, and still shortens the history: 5.5 GB a day per unit of weight, or several clients with similar rates.
A restart of most replicas resets the count, unless it is a rolling one while the client is refused. `two_flooding_clients_are_limited` is expected to fail.

## Several clients

**A failed attempt: a limit on a group.** The commit "Try a limit on the history of a group of clients" has it, and the next one reverts it. The busiest clients beyond their weights' rates
share one excess, which three times the others' bytes drain. The group has one member, as in the present rule, or up to 1% of the callers, or any number. Only the last passes the test.
`measure_admitted_shares` ran the tracker on a full history of 1 GiB. Firms of weight 1 offer the brief's 14.8 MB/s in a Zipf distribution, floods 200 MB/s together, and one client 10 bytes/s.
These are the admitted MB/s:

| Traffic | One member | 1% of the callers | Any number |
|---|---|---|---|
| 3,000 firms, exponent 0.8, 1.0 or 1.2 | 14.8 | 14.8 | 14.8 |
| 3,000 firms, exponent 1.5 | 14.8 | **10.6** | **10.6** |
| 30 firms, exponent 1.0 | 14.8 | 14.8 | **1.9** |
| 2 firms | 14.8 | 14.8 | **0.1** |
| 3,000 firms and 1 flood | 59 | 47 | 47 |
| 3,000 firms and 2 floods | 215 | 47 | 47 |
| 3,000 firms and 31 floods | 215 | 87 | 49 |
| 2 floods alone | 200 | 200 | 0.2 |

Both variants refuse ordinary traffic, shown in bold. At an exponent of 1.5, the largest firm has 39% of the traffic, and 60% of its bytes were refused. The floods that they admit still cut
the history to a third.

**No admission rule can fix it.** Records are released oldest first. So a record lasts for its retention only if all later requests within that time fit the size limit. Take an ordinary cluster
whose traffic does not fit, and let its two busiest firms be faulty but send the same requests. Replicas see the same input in both cases. They either refuse the firms in both, or release the record in both.
The test's two floods are such a cluster. Only an operator can tell the cases apart, and weights, a suspension, `history_max_bytes` or an archiver do so.

**A fix would have to release records by client.** That is possible, but was not built. The running hash would have to cover digests, or feeds would need a store of their own. Either is a new stored format,
with its own refill after a wipe, and with a proof per client that no change was omitted.
