# samples-1: new status fields changed the format of a benchmark's samples

**Found by** `benchmarks/rolling_upgrade.py` with release 0.5 as the old build, before any release had the bug.

**Symptom.** `bench --merge` failed on the samples of a generator of 0.5 with "Unexpected length of input".

**Cause.** The file contains `ReplicaStatus`, to which wire version 7 adds fields, and its format number was unchanged.

**Fix.** It is written and read in wire version 6. The report uses none of those fields.

**Test.** `samples_have_the_status_format_of_release_0_5`.
