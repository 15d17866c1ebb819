# checker-1: the checker replayed every request under the newest revision

**Found by** `benchmarks/rolling_upgrade.py` with release 0.5 as the old build, before any release had the bug.

**Symptom.** The run reported 15,372 violations. All 100 that it listed were digests of table nodes.

**Cause.** From revision 5, the evidence of an idempotency key has its sender's roles. The checker added them also to requests from before the activation.

**Fix.** The benchmark records the revision in force, from the final checkpoint and from the cluster's history. A history without that record is from release 0.5.

**Test.** `keys_are_checked_under_the_revision_in_force`.
