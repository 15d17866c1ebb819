# K29: without an archiver, one client could push out everyone's history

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
