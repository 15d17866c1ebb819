# returns-3: a rejection names another lost object after a restart (open)

**Found by** a model developer, in the scenario of [returns-2](returns-2-rejection-after-a-rebuilt-input.md), where 11 of 700 seeds still give a rejection two names. They were not traced one by one. It takes more than f faults.

**Symptom.** A request for the lost objects 7 and 8 is rejected with `ObjectLost(7)`. Before a checkpoint covers it, copies of 7 are put back and all replicas restart. The request then has `ObjectLost(8)`.
It is rejected both times. By reading, a replica that has computed one name halts once if f + 1 have the other.

**Cause.** The order fixes only the inputs that suspend a request. For losses that were not yet listed, each worker names the first input that it lacks.

**Fix.** None was tried. Omitting the input that f + 1 voters name would cover only the losses that they know when they vote. A full fix needs votes that wait until each input is found or lost, and that name all lost ones.

**Expected to fail:** `rejection_from_before_a_listing_names_the_same_object_after_its_return`.
