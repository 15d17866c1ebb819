# returns-2: a rejection ended a worker that had just rebuilt its lost input

**Found by** a model developer, in a random scenario of the simulator: one or two lost objects, returning copies, power losses and a stopped replica, under load. It takes more than f faults, and no release had it.

**Symptom.** In 2 of 300 seeds, a worker panicked with `the mode names an input`. In 5 more, two replicas named different lost objects in one rejection.

**Cause.** `TaskMode::FailWithout` omitted an input only once the coordinator had sent its location. A version that the same worker has just rebuilt from a returned copy gets none.

**Fix.** The worker omits such an input whatever its source, and takes the digest from the copy.

**Test.** `rejection_names_its_omitted_input_even_if_the_worker_has_just_produced_it` panics without the fix. The seven seeds pass. It was not shown on real processes.
