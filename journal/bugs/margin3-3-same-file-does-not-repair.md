# margin3-3: the uploaded file did not repair a lost version that had kept `tail_count`

**Found by** a model tester of the import and of uploads.

**Symptom.** The upload waited for a checkpoint and for the lost version, and failed.

**Cause.** The active digest was compared with the file's, before the kept count was written into the header.

**Fix.** The upload searches for the count that gives the active digest. Only the first KiB differs, so `PrefixHasher` hashes the rest once for all counts.

**Test.** `file_is_recognized_as_the_version_that_kept_a_tail_count`.

**Cost.** One more hash of a file that has the size of the active version.
