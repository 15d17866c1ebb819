# holders-1: an executable request lost its timers while a bucket had no holder

**Found by** an earlier release's reproduction. Every replica lost its worker during a keyed deposit. Two of those workers returned, and the other two replicas got new ones. Release 0.4 accepted the deposit within 8 s.

**Symptom.** The deposit had no answer after 90 s, and checkpoints stopped. No answer was wrong.

**Cause.** While any bucket has no holder, a request counts as blocked if it names such a bucket, or is uncertified after 2 s. Escalation skipped all blocked requests, so they got no new task,
substitute or receipt query until a holder returned. But a request can be late for another reason, and a standby or a cache can have its input.

**Fix.** A blocked request keeps its timers. It uses neither the head of the queue nor the substitutes' budget, which was the reason to skip it.

**First attempt.** Only the requests that were blocked by their age kept their timers. That passed the first test, and the reproduction still failed.

**Tests.** `overdue_request_is_executed_while_another_bucket_has_no_holder` and `ordered_request_is_executed_from_a_standby_while_its_bucket_has_no_holder`, in crates/selex-sim/tests/scenarios/workers.rs.
Neither got an answer before the fix.

**Cost.** A request whose input is in fact missing goes to all replicas, and sends receipt queries. Admission refuses further ones.
