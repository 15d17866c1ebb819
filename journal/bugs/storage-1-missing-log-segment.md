# storage-1: a missing file of the agreement log rolled back later votes

**Found by** a model tester of storage.

**Symptom.** A replica started without `agreement/segment-0`, became healthy, and forgot its new votes at the following start. With one lost disk, an accepted deposit vanished.

**Cause.** The replay stopped at the first absent file, and numbered its segments from 1 again. The next start also read the stale `segment-1`, and took it for the newest.

**Fix.** Opening the log lists the directory and renames the files to consecutive numbers, so all are replayed. Treating absent numbers as empty files was rejected: one stray name with a large number would have preallocated that many files.

**Tests.** `writes_after_a_start_without_the_first_file_survive_the_next_start`.

**Cost.** None.
