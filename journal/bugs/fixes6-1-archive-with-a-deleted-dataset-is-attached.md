# fixes6-1: an archive with a deleted dataset ahead was attached

**Found by** a model tester of the fix of [fixes5-1](fixes5-attachment-of-archives.md). Release 0.5 attaches such an archive in every case.

**Steps.** Detach an archive, order more requests than one file holds, and replace a dataset three times. Then start a continuous archiver while the cluster is down. Or start it first, and pause it in its catch-up during the replacements.

**Symptom.** It is attached and never advances, so clients are refused once the history is full. `archive --detach` ends that.

**Cause.** The archiver reads the cluster's last request once, at its start. It may be unknown then, or stale later.

**Fix.** Any reading can be stale, so the order decides. An acknowledgement states the lowest version number that a request after the archive's end can activate. It is refused if such a version has already been replaced or removed,
unless an attached archiver is at an earlier position, and so needs it too. That also covers a position that falls. The archiver then catches up to the refusal, and tries again.
Refusing every position before the latest replacement would be simpler, but would delay each archive that starts just after an upload.

The order does not know which records the replicas have released. For those, an archiver that found no status at its start now reads one before it attaches.

**Tests.** `position_is_refused_before_the_activation_of_a_dataset_that_no_archiver_keeps` and `archive_that_is_resumed_while_the_cluster_is_down_is_attached_only_after_it_has_caught_up`.

**Cost.** Four bytes in each acknowledgement. A refusal takes a sequence number.
