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

**A second attempt, which failed.** Voters allowed a fixed 410 ms, leaders dated their blocks ahead by the measured delay of their votes less 150 ms, and voters waited for
an early block. That bounds the backdating, but a correct leader's block then fails whenever its delay is 260 ms over the estimate, and every other block waits for the
slowest expected vote. One simulated run each, with four replicas and attempts of 1 s:

| Cluster | Accepted with the present rule | With the fixed limit |
|---|---|---|
| Log writes of 0 to 1 s, timeouts of 10 s | 480 of 480, median 3 s | 416 of 480, median 6 s |
| Log writes of 0 to 0.5 s, timeouts of 5 s | 5,999 of 6,000 | 5,800 of 6,000 |
| Links of 1 Mbit/s, the first 20 s of 150 calls per second | 2,267 of 3,000 | 624 of 3,000 |

It was not kept. It would not give a caller a new guarantee either: the votes for a timely block can be delayed, so a call whose outcome is unknown can take effect
after its timeout under any rule. A backdated block changes no definite outcome, since `Expired` is proven by block time.
