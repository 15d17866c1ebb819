# runbooks3-2, runbooks3-3, runbooks3-4, runbooks3-6: wrong or missing positions of archivers

**Found by** a model tester of the runbooks, in the new [replicated archivers](../replicated-archivers.md).

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| runbooks3-2 | An archive with a gap set its old position. The whole history then counted as unarchived, and all clients were refused | `--until-sequence 0` and an existing entry acknowledged the archive's end before any record had followed it | A process acknowledges nothing until it has continued the archive |
| runbooks3-3 | After the activation, `--until-sequence 0` succeeded without attaching an archive of release 0.5, which later had a gap | The revision came from the archive's end, which preceded the activation | That command first brings such an archive up to the cluster's last request |
| runbooks3-4 | A block-level copy shared its original's identifier, and advanced its position | An equal inode number and creation time sufficed | They count only if just the host name has changed, or just the path and no archive remains at the earlier one |
| runbooks3-6 | An archive that started directly after the activation ended the protection of an absent one | It began at a checkpoint of revision 4, and so counted as the unnamed archiver | A new archive waits for a checkpoint with the revision in force |

An older copy with a gap now leaves the position where it was. That archiver is then attached and absent, so a full history still refuses clients until it is detached.

[Some clones](runbooks3-4-clones-of-an-archive.md) still had their original's identifier.

**Tests.** `archive_with_a_gap_is_not_attached`, `archivers_get_identifiers_after_the_activation`, `new_archive_starts_at_a_checkpoint_with_the_revision_in_force` and `equal_inode_keeps_the_identity_only_under_another_host_name_or_after_a_renaming`.
