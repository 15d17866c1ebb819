# admin-4: `selex status` understated the number of lost objects

**Found by** a model tester of the operator's tools. The loss takes more than f faults.

**Symptom.** With all replicas healthy, it reported 39 lost objects of 52. The replicas counted 13, 39, 45 and 33.

**Cause.** A replica knows the losses that it searched for, mostly in the buckets that it maintains. The status took the (f + 1)-th highest total.

**Fix.** A replica reports its count for each bucket, and the status adds up each bucket's (f + 1)-th highest count. A bucket has f + 1 maintainers, and no f replicas can raise the sum.

**Tests.** `status_counts_the_lost_objects_that_only_their_maintainers_know`, `lost_objects_are_confirmed_for_each_bucket`.

**Cost.** The status message has a new field, which the JSON omits. The count can still be too low while a maintainer is down or has not read its copy. A replica's metric `lost_objects` remains its own count.
