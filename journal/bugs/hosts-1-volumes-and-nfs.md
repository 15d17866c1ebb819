# hosts-1: a volume was refused, and a client on NFS stored no membership

**Found by** a model tester of hosts and file systems.

**Symptom.** `restore --cluster` refused a volume with only `lost+found`. A client whose directory was on NFS never stored a new membership.

**Cause.** A staged directory could only be renamed onto its path. NFS grants an exclusive `flock` only to a writable descriptor, and the client locked `cluster.toml` through a read-only one.

**Fix.** Where no rename can replace the path, the directory is staged inside it; see [the design](../writing-files.md). Clients lock a file of their own, `membership.lock`.

**Tests.** `volume_with_only_lost_and_found_receives_each_kind_of_directory`, `output_directory_and_output_file_may_be_mount_points`, `attempt_on_a_volume_is_undone_unless_it_has_moved_its_required_entry`, and `client_on_nfs_stores_a_new_membership`, which uses a mock of that rule and no real NFS.

**Cost.** Clients of 0.5 and of this release in one directory take different locks. At worst the older of two memberships is stored, and the next connection replaces it.
