# K23: a replica behind 32 KB/s did not become ready

**Found by** the [measurements on slow links](../slow-links.md).

**Symptom.** With an empty disk, or with 32 KB/s for all links together, a restarted replica was not ready within 40 s.

**Cause.** An earlier guess was that an idle cluster's own traffic exceeds 32 KB/s. It is about half of that. But a replica that lagged made its peers send
more, so it never caught up. These are the KB/s that the simulator sent to one of four idle replicas:

| Messages | Idle | 15 s after a wiped start at 32 KB/s |
|---|---|---|
| Certificates | 7.3 | 131.9 |
| Votes | 3.4 | 29.1 |
| Heartbeats | 2.9 | 2.9 |
| Agreement's frame headers | 2.3 | 17.8 |
| Announcements | 1.1 | 11.6 |
| Checkpoint responses | 0 | 21.7 |
| Summaries | 0 | 9.4 |
| All | 18.2 | 229.1 |

After each payload, and while any peer was rejoining or abandoning a term, leaders proposed ten times as often. The replica's start nonce was such a payload,
five times a second until it had applied one. Announcements were repeated every 50 ms while any peer was not ready. In the simulator, a vote that overtook its
empty block also counted as a payload.

**Fix.** A nonce is ordered again only if its replica has skipped that block. A peer that lags by more than a view does not raise the block rate, and neither
does a block that has not arrived. An announcement is repeated early only for a peer that has started or was silent.

**Test.** `wiped_replica_becomes_ready_behind_a_very_slow_link` (sim) and `ordered_nonce_is_proposed_again_only_if_its_peer_has_skipped_the_block`. One
simulated run each, with the seconds until the replica stayed ready:

| KB/s | Wiped | Restarted | Never stopped |
|---|---|---|---|
| 32 | 33; before, never | 25; before, never | always ready; before, not for long |
| 48 | 10; before, never | 4 | always ready |

**Cost.** A lost announcement is replaced after 1 s instead of 50 ms. Simulated links have no TLS or TCP overhead, so a real link needs more than 32 KB/s. A link
below the idle traffic can never suffice.
