# overlap-3: repeats of a prepared request inherited the attempt lifetime of cancelled calls

**Found by** a model tester of recent fixes.

**Symptom.** With a round trip of 1.2 s, Python repeated prepared deposits every 0.3 s and cancelled each call after 1.5 s, while the replicas paused twice.
32 to 39 of 40 deposits applied 2.0 to 2.3 s after their last cancellation. The bound is 1.5 s. None applied after its calls' timeouts.

**Cause.** `Pending::compute_lifetime` limited an attempt by its call's age only if an idempotency key had reused the request. Otherwise it used the request's age, which overlapping calls keep.

**Fix.** That limit applies to every request. A request with one call is unaffected, since that call is at least as old as the request's submission.

**Test.** `repeat_of_a_prepared_request_inherits_no_lifetime_from_cancelled_calls` failed without the fix: a new call allowed 8 s instead of 1 s.
On real processes, 36 of 40 deposits applied late before the fix. None did in three runs with a debug build of the fixed client, nor in the control with idempotency keys.

**Cost.** On a slow link, a prepared request gets a long attempt only if one of its present calls has waited that long, as a keyed one does.
