# storage-3: the scrubber verified the page cache

**Found by** a model tester of storage.

**Symptom.** With damage on the device, `selex scrub` printed "verified". The wipe that the runbook then allows lost five portfolios.

**Cause.** The scrubber used the ordinary buffered load.

**Fix.** It opens each segment by its path and reads with `O_DIRECT`. If the cache still has the damaged version intact, the store writes it again, since it may be the last copy.

**Tests.** `scrub_repairs_pages_and_journal_of_the_object_store_on_the_device`, which needs a loop device.

**Cost.** Each worker reads about 2 MB/s from its device. A requested scrub runs at the speed of the device, not of memory.
