# clients-3: a lagging feed never caught up on a slow link

**Found by:** A model tester (clients).

**Symptom:** 5,000 changes from ten replicas through 6 Mbit/s gave no line in 90 s, with the link saturated.

**Cause:** Queries were dropped after 10 s or at the call's timeout, and the next round asked for the same bytes.

**Fix:** Each replica has one outstanding query per position. It outlives the call, and the next call for that position continues with it. A
batch with changes is not requested again for 10 s.

**Test:** `responses_that_outlast_a_call_complete_a_later_one` in crates/selex-client/tests/mock_cluster/feed.rs.

**Cost:** A feed keeps the responses for up to 16 positions. A query that a stalled link drops is repeated after 60 s.
