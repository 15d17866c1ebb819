# repros-1: a new archive warned of an archiver that was just detached

**Found by** a model that ran the reproductions of earlier bugs, in 7 of 10 runs.

**Cause.** The warning came from the archive's last checkpoint, which can precede a detachment by a second.

**Fix.** It names only archivers that the cluster's status still lists.

**Test.** `new_archive_warns_of_an_earlier_one_only_while_that_is_attached`.
