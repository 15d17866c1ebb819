# leads2-5: two transfers of datasets filled a disk

**Found by:** A model tester (leads2).

**Symptom:** A replica returned after two uploads, of which its disk fitted either but not both. It filled the disk, exited, and could not start again.

**Cause:** Each transfer compared the free space with its own size, once.

**Fix:** A transfer reserves its missing bytes within the process, so the second waits. Each chunk also checks for the 256 MiB, since other processes and stores know of no reservation.
`fallocate` was rejected: backups use the same code, and some network file systems lack it. A check per chunk alone would leave both files incomplete.

**Test:** `transfer_does_not_begin_in_the_space_that_another_one_needs` in selex-dataset.

**Cost:** One `statvfs` per MiB. An abandoned upload keeps its reservation until it is replaced or removed.
