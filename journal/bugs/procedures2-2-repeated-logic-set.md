# procedures2-2: a repeated `logic set` named a later activation

**Found by** a model tester of the runbooks.

**Symptom.** The repeat printed "in force after sequence 1475" for a version that had been in force since 1340.

**Cause.** The order accepts the present version again, and the command printed its own sequence number.

**Fix.** If f + 1 replicas reported the version beforehand, it says that the version was already in force.

**Test.** `repeated_activation_names_no_sequence`.
