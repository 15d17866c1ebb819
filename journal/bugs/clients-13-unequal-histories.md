# clients-13: a feed stalled when histories differed in length

**Found by:** A model tester (clients).

**Symptom:** Two of four replicas had discarded the position. With a distant fourth replica each poll got 504, and with a lying one the feed
looked idle.

**Cause:** A round dropped responses 250 ms after the first 2f + 1, which included the discards. Any f + 1 batches counted as an idle feed,
even if they disagreed.

**Fix:** `ChangePoll` keeps each query until its response arrives. The position is discarded once f + 1 replicas say so and no f + 1 others
can agree. An empty batch needs f + 1 empty responses and at most f discards; otherwise the call is a timeout.

**Test:** `distant_replica_confirms_what_two_others_have_discarded` and `changes_that_only_one_correct_replica_retains_are_an_error` in
crates/selex-client/tests/mock_cluster/feed.rs.

**Cost:** None.
