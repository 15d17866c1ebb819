# record6-lead: a stored base is not deleted

**Found by** the simulator's seed 9610220, while testing [record6-1](record6-1-changed-pages-saturate-a-refill.md). It also fails with that fix disabled.

**Symptom.** After 30 s of waiting, replica 4 still stores one superseded version. That costs disk space only.

**Cause.** `store_base` wrote a late response into a bucket that the worker had already released, so no later release deleted it. Seed 39006285 showed the same.

**Fix.** A base is stored only if its bucket has had a persist job since its last release. Remembering only the releases failed, since these versions were newer than their sequence numbers.

**Test.** Both seeds failed without the fix, and pass with it. `base_is_usable_only_between_a_job_and_a_release_of_its_bucket` tests the rule alone, and a second model developer saw it fail without the rule.
No test of the worker noticed if `release_bucket` did not apply the rule, so `superseded_copy_is_not_stored_after_a_release_of_older_versions` covers that.
