# lock-1: only one user of a shared client directory stored new memberships

**Found by** a model review of the written files, as a lead.

**Symptom.** `membership.lock` had mode 0600, so other users could not open it.

**Cause.** It was created like a private file, and NFS needs a writable descriptor for the lock.

**Fix.** A new lock file gets its directory's group, and is open to those who may write the directory. A readable one would let any user hold the lock.

**Test.** `lock_file_is_for_the_users_who_may_write_its_directory`.

**Cost.** None.
