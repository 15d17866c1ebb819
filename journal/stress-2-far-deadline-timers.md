# stress-2: later attempts with far deadlines leaked timers

**Found by** a model tester of faulty clients.

**Symptom.** One firm grew a coordinator by 2 to 3 MB/s until a restart, with attempts whose deadlines were centuries ahead.

**Cause.** That of [stress-1](stress-1-old-revision-attempt.md): a later attempt skipped the check that its deadline is at most 60 s ahead. Each added a
timer, which is removed only when it fires.

**Fix.** The same. No timer is now over 60 s ahead, so the rate of signature checks bounds their number.

**Test.** `attempt_with_a_far_deadline_does_not_replace_a_pooled_one`.
