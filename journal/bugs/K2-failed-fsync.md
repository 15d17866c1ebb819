# K2: a restart after a failed sync trusted the page cache

**Found by** a model tester of the known issues.

**Symptom.** A sync of a journal failed on a thinly provisioned device, and the process restarted without a reboot. It became healthy. After one such failure on each replica and a clean reboot, no checkpoint was left. In the object store, a claimed version was lost.

**Cause.** After a failed writeback Linux keeps the pages, marks them clean and reports the error once. The next start synced without an error, read the frame from the cache, and built on it.

**Fix.** Every replay reads with `O_DIRECT`: the journals of both stores, the history and the agreement log.

That alone was wrong: the replica no longer started, because ext4 answered reads of the unwritten blocks with `EIO` until it was mounted again. A replay now takes a block of a file's last 1 MiB that stays unreadable on a working device as a torn frame. Such a frame could be readable later, so the first checkpoint after any skipped frame is saved whole.

**Tests.** `object_store_starts_without_a_record_that_only_the_cache_has` and its siblings in `crates/selex-store/src/tests/device.rs`, which need a loop device; `store_opens_after_a_failed_sync_on_a_thinly_provisioned_device`. The rule of the last 1 MiB lost data, and [disks-1](disks-1-read-error-at-a-start.md) replaced it.

**Cost.** A start reads its journals from the device, which most already were, and writes one whole checkpoint after a torn save.
