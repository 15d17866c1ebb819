# leads-17: a backup to a mount point failed at its end

**Found by** a model tester who followed earlier leads.

**Symptom.** The backup was written to the parent file system, could not be renamed, and was deleted.

**Cause.** A directory is staged beside its final path, and no rename can replace a mount point.

**Fix.** Every command that stages a directory refuses a mount point at its start, and suggests a directory in it.

**Tests.** `output_directory_that_is_a_mount_point_is_refused_at_the_start`.

**Cost.** None.
