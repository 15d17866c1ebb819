# book-9: a liar evicted the status page's events

**Found by** a model review of the status page.

**Symptom.** A new `started_at` in each sample replaced all 500 events.

**Cause.** The oldest event was evicted, whatever its source.

**Fix.** The source with the most events loses its oldest.

**Test.** `replica_that_reports_many_restarts_evicts_only_its_own_events` (gateway).

**Cost.** None.
