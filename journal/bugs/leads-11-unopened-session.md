# leads-11: the first request of a session became unknown after an outage of its link

**Found by:** A model tester (leads).

**Symptom:** A deposit with a timeout of 120 s ended as unknown after 38 s, while 71 other processes used its key.

**Cause:** Their evictions raised the floor past its session, which had never opened and so had no record of an eviction.

**Fix:** Replicas track from which session on their records are complete. A later session without a record never opened, so they answer
`SessionClosed`, and the client moves the request. They keep the last 256 records whatever their age. The records were at first in no checkpoint, so a restart of most
replicas lost the proof. From revision 3 they are replicated state. An eviction by an earlier revision leaves none, so that those checkpoints keep their roots.

**Test:** `session_that_evictions_have_passed_before_it_opened_is_proven_to_have_no_effect` in crates/selex-sim/tests/scenarios/sessions.rs, with and
without a power loss, and `only_evictions_of_revision_3_are_encoded_and_no_other_counts_as_unopened`.

**Cost:** 24 bytes per record in each checkpoint of an active client: up to 6 KB, or 98 KB after 4,096 evictions within 30 s.
