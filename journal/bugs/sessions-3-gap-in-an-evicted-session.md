# sessions-3: an unordered request of an evicted session stayed unknown

**Found by** a model tester (sessions).

**Symptom.** A deposit that was never sent, and one that had expired, got "outcome unknown" at every repeat after their session's eviction, if a later request of that session had been ordered.

**Cause.** The record of an eviction had only the number after the last reply.

**Fix.** It also has the ranges without a reply, from the acknowledged number on. The session would have ordered such a request as a new one, so none of them has written anything. A rule in the client
could not cover a request that is being refused while its session is evicted. Treating every repeatable request as unordered would report an ordered keyed write as expired.

**Cost.** 4 bytes per record and 16 per range, in the checkpoints of revision 3. A client keeps its latest 8,192 ranges, the most that one session can have.

**Test.** `unordered_request_of_an_evicted_session_is_proven_so_between_ordered_ones`.
