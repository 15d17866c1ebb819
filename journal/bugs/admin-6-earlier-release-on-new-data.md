# admin-6: release 0.1 started on upgraded data, and dropped accepted deposits

**Found by** a model tester of the operator's tools.

**Symptom.** After an upgrade, a deposit and a kill before the next stable checkpoint, release 0.1 started on all replicas, reused the deposit's sequence number, and answered without the deposit.

**Cause.** Blocks and stores have new contents, but every `FORMAT` and the agreement log's version were still those that earlier releases accept.

**Fix.** A start raises the `FORMAT` of the checkpoint, history and object stores before it orders or stores anything. Every release opens the checkpoint store before the agreement log.
The write changes one byte in place, since the usual rename fails on a full disk (disks-7). `migrate` does not raise it, so an operator whose data it refuses can still start the earlier release.

**Tests.** `first_start_changes_the_formats_that_the_old_release_checks`, `bound_store_has_another_format_than_earlier_releases_even_on_a_full_disk`.

**Cost.** The formats are now `selex checkpoints 3`, `selex history store 2` and `selex objects 2`. On a full copy-on-write file system, they are raised only at a later start.
