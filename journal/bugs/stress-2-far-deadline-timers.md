# stress-2: later attempts with far deadlines leaked timers

**Found by** a model tester of faulty clients.

**Symptom.** One firm grew a coordinator by 2 to 3 MB/s until a restart, with attempts whose deadlines were centuries ahead.

**Cause.** That of [stress-1](stress-1-old-revision-attempt.md): a later attempt skipped the check that its deadline is at most 60 s ahead. Each added a
timer, which is removed only when it fires.

**Fix.** The same. A later audit found that timers were still charged to no client: each attempt left one of 4 bytes for up to 60 s, and for as long as
no block became final. A request now has one timer, which a later attempt replaces and its removal cancels. So the client's share of the pool bounds them.

**Tests.** `attempt_with_a_far_deadline_does_not_replace_a_pooled_one`, `request_has_one_timer_however_many_attempts_arrive_without_a_block`.

**Cost.** An insertion into a tree and a removal per request, in place of a lookup and a push. It was not measured.
