# gaps-4: a restored attempt resolved as Expired after its request had moved and applied

**Found by:** A model tester (gaps).

**Symptom:** A process stored a deposit's attempt. At the reply quota, its call moved the deposit to a new session, where it applied. Resolving the stored attempt gave "had no effect, and never will".

**Cause:** The replicas' proof covers one attempt. A call signs later ones without notice to its caller, who therefore cannot store the last one. Only `SessionClosed` was treated that way.

**Fix:** For a restored attempt, `Expired`, `Unauthorized` and `NumberReused` become `Uncertainty::AttemptNotOrdered`. The requests that a gateway of release 0.1 stored are exempt: each had one attempt, without a deadline.

**Test:** `restored_attempt_that_was_not_ordered_has_an_unknown_outcome`.

**Cost:** A restored attempt no longer proves that its request had no effect. A caller that must survive a crash needs an idempotency key.
