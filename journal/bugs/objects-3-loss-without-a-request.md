# objects-3: a lost object that no request named was never listed

**Found by** a model review, and reproduced in the simulator. It takes more than f faults.

**Symptom.** A repair waited for an object of which every copy was damaged, and the status listed no lost object.

**Cause.** The search began after 2 s under one stable checkpoint. Only a request stops checkpoints, so for a repair the delay began again each second.

**Fix.** The delay counts from the first report of the version. All replicas must still answer under one stable checkpoint, on which safety rests.

**Test.** `lost_object_that_no_request_names_is_listed_and_ends_the_repair`.

**Cost.** A repair that waits for an absent replica now sends queries too.
