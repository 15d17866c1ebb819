# byzantine-2: private certificates starved a state sync

**Found by** a model tester of faulty replicas.

**Symptom.** A restarted replica stayed `catching up` for as long as there was load.

**Cause.** A faulty replica that withholds its claims is alone in having each new stable certificate. State sync kept only the newest checkpoint that anyone had offered, and ignored the correct peers' older ones, which they could have served.

**Fix.** Each peer's latest checkpoint is a candidate. When a transfer fails, the next is the newest of the peers that have had the fewest turns, so f faulty peers waste at most f transfers in a row.

**Test.** `certificates_that_only_a_faulty_peer_has_do_not_stall_a_sync`. The random runs have that behavior too.

**Cost.** A syncing replica verifies and keeps one certificate and manifest per peer.
