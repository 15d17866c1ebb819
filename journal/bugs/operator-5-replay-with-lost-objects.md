# operator-5: one request for a lost object made an archive unusable

**Found by** a model tester of the operations.

**Symptom.** `restore --archive --omit-lost-objects` and `audit --backup` failed if an archived request named an object that the backup lacked.

**Cause.** The replay loaded all inputs before it looked at the recorded outcome.

**Fix.** Like a replica, it passes a lost input as empty, and a written lost object keeps its digest. If the cluster had the bytes again, the outcome cannot be checked.
The command then names the request, and each output without its recorded digest is lost too.

**Tests.** `restore_names_omitted_objects_and_repeats_no_request_whose_key_they_had`, `restore_omits_what_was_computed_from_an_object_that_the_backup_lacks`.

**Cost.** None.
