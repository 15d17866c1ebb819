# K12: a faulty leader could backdate a block by 2 s

**Found by** an earlier review; it was a documented limit.

**Symptom.** After a halt, a faulty leader could get votes for a request up to 2 s after its deadline, and so after its caller's timeout.

**Cause.** Voters allowed every block an age of 2 s, which only the slowest clusters need.

**Fix.** Partial. A voter allows 250 ms plus two view timeouts, and at most 2 s. A halt ends no term, so it does not raise the timeout. On a fast
cluster the limit is then 410 ms, and a call's last attempt expires 500 ms before a timeout of 2 s or more. After failed terms or on slow links, the
limit still grows to 2 s. A voter cannot tell a backdated block from a delayed one, so a fixed low limit would stop such a cluster.

**Test.** `lying_leader_cannot_backdate_a_block_by_the_margin_of_a_timeout`.

**Cost.** A pause of all replicas for 0.4 to 2 s now ends the term of a block that was on its way.

**Expected to fail:** `lying_leader_cannot_backdate_a_block_after_a_period_of_slow_links`.
