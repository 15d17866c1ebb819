# core-1: damage that a read found after its session had ended was never reported

**Found by** a model tester of the core.

**Symptom.** A read took 12 s and failed, while the worker reconnected. The replica was healthy and passed a scrub without the version, and one wipe lost a portfolio.

**Cause.** The disk threads outlive a session, and the result went to the ended session's channel. The new session had already found the version present.

**Fix.** The store itself collects the damaged objects, and the current session reports them, whichever job found them.

**Tests.** `session_reports_the_damage_that_a_job_of_an_earlier_session_found`.

**Cost.** None.
