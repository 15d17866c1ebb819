# margin5-9: a default `tail_count` that 0.5 named counts as unnamed (open)

**Found by** a model tester of margins.

**Symptom.** A count of 1 for 79 scenarios became 2 for 80. A file that 0.5 converted with its default of 2 kept the 20 in force.

**Cause.** Release 0.5 writes the same bytes whether or not the default was named, and they are also this release's bytes for an unnamed count.

**Fix.** Not attempted, since the formats are frozen. A third value of `names_default_tail` would show that a file is of 0.5, but still not whether its count was named. The upgrade steps say to name it again.

**Test.** `default_tail_count_that_release_0_5_named_is_kept` is an expected failure.
