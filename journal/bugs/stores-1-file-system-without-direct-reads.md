# stores-1: without direct reads, a start and a scrub trusted the page cache

**Found by** a model review of the stores.

**Symptom.** On ext4 with `data=journal`, a store opened with a record that only the page cache had, as in [K2](K2-failed-fsync.md).

**Cause.** A read fell back to the page cache where `O_DIRECT` is refused. ext4 with that option even accepts the flag and ignores it.

**Fix.** A start evicts each file from the page cache after syncing it. Where `statx` or the open shows that reads are not direct, each other device read evicts its range first.

**Test.** `start_and_scrub_read_the_device_on_a_file_system_without_direct_reads` (crates/selex-store), which needs a loop device.

**Cost.** On such a file system, the scrubber replaces cached pages with the device's, so it repairs damage from peers and not from the cache. A file system's own cache, as ZFS has, is not evicted.
