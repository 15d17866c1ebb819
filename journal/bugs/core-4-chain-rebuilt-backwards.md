# core-4: a chain of writes was rebuilt backwards, one fetch round per write

**Found by** a model tester (core).

**Symptom.** Separate workers restarted after 3,000 deposits to one portfolio that no checkpoint covered. The next read took 51 to 58 s.

**Cause.** The coordinator executed only the producer of the version that a worker could not fetch. That request's input was then unavailable too, and so on.

**Fix.** Each further round executes twice as many of the missing version's ancestors, oldest first.

**Test.** `chain_of_writes_is_rebuilt_in_few_rounds_after_all_workers_restart` (sim).

**Cost.** The last round can execute requests whose outputs could have been fetched, about as many as all earlier rounds together.
