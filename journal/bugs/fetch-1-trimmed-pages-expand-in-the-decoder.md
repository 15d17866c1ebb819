# fetch-1: a fetch frame of 25.7 MB decoded to 800 MB

**Found by** a model reviewer of the workers, on the decoder alone.

**Symptom.** One response of 801,806 bytes took 25,329,920 bytes to decode, and a frame could have 32, before any check of what was requested.

**Cause.** The decoder padded each trimmed page to 8 KiB. A receiver also accepted frames that no sender builds.

**Fix.** `ChangedPage::Trimmed` keeps such a page short until the response to an open request is applied, one at a time. A limit on the frame alone would have left 32 frames with the same effect.
The sender and the receiver share the rule that ends a frame, and the decoder limits the base pages of a request. The encoding is unchanged.

**Tests.** `fetch_message_is_accepted_up_to_the_largest_object_and_is_not_expanded` and `mutated_message_takes_memory_in_proportion_to_its_size` measure the allocation. `no_message_follows_the_one_that_fills_a_frame`.

**Cost.** None. A wrong response to an open request can still cost the hashing of 24 MiB.
