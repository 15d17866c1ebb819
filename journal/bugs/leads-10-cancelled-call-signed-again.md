# leads-10: cancelled calls were signed again at the reply quota

**Found by:** A model tester (leads).

**Symptom:** About half of 200 cancelled withdrawals applied over 1 s after their cancellation.

**Cause:** Each request that ended sent the next two of the quota's queue, without checking whether their callers still waited.

**Fix:** The queue drops cancelled requests, in a loop instead of a recursion. Every signature is preceded by `Waiter::check_caller`. Python
sets a flag for it, since aborting a task waits for the runtime's queue.

**Test:** `cancelled_calls_that_wait_for_the_reply_quota_are_not_sent` in crates/selex-client/src/tracker/tests.rs.

**Cost:** None.
