# owner-1: a killed root process can leave a file that belongs to root

**Found by** a model developer, in one run of `data_that_root_writes_stays_usable_by_the_service_user` at a load average of 150. That test kills its cluster. The bug is open.

**Symptom.** A replica's object journal belonged to root, in a directory of the service user.

**Cause.** Root creates a file and then changes its owner. A kill between those two calls leaves the empty file. `chown -R` repairs it, and no data is lost.

| Option, none of them built | Verdict |
|---|---|
| Create the file with the owner's file system identifier | By `prctl(2)`, changing that clears the thread's parent-death signal. The path may also be closed to that user |
| `O_TMPFILE`, and then a link | NFS lacks it |
| A temporary name, and then a rename | It works, but each of eight callers would need to remove what a kill leaves |

**Test.** `killed_root_process_leaves_a_file_that_the_service_user_does_not_own` shows it.
