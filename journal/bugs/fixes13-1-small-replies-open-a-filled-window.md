# fixes13-1: small replies opened the window of a filled link for the next batch

**Found by** a model tester of [fixes12-2's fix](fixes12-2-refusals-long-after-a-stall.md), which caused it.

**Symptom.** On a slow link, a gateway got batches of large, small and again large reads. The writes during the last one timed out for over 8 s, where they had taken under 1 s.

**Cause.** An idle window was kept while the link counted as filled. Each small reply grew it by three times its declared size, without loading the link.

**Fix.** A burst that ends with a small reply ends the filled state, so the next one starts with the initial window, as before that fix.

**Test.** `batch_of_small_replies_leaves_no_window_to_the_next_batch_on_a_filled_link` (sim), whose link had a queue of 9.9 s without the fix.
