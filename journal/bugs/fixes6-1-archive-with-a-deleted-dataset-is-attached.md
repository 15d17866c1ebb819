# fixes6-1: an archive with a deleted dataset ahead can still be attached

**Found by** a model tester of the fix of [fixes5-1](fixes5-attachment-of-archives.md). **Open.** Release 0.5 attaches such an archive in every case.

**Steps.** Detach an archive, order more requests than one file holds, and replace a dataset three times. Then start a continuous archiver while the cluster is down. Or start it first, and pause it in its catch-up during the replacements.

**Symptom.** It is attached and never advances, so clients are refused once the history is full. `archive --detach` ends that.

**Cause.** The archiver reads the cluster's last request once, at its start. It may be unknown then, or stale later.

**Fix to try.** Any reading can be stale. So the order should refuse an attachment before the oldest activation whose dataset the replicas still keep.

**Expected to fail:** `archive_that_is_resumed_while_the_cluster_is_down_is_attached_only_after_it_has_caught_up`, which shows the early attachment, without a dataset.
