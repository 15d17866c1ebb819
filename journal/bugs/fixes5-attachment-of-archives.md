# fixes5-1, fixes5-2, fixes5-3: archives that were attached wrongly, twice or not at all

**Found by** a model tester of the fixes of [runbooks3-2 to runbooks3-4](runbooks3-2-positions-of-archivers.md), which had caused fixes5-2 and fixes5-3.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| fixes5-1 | An archive whose gap was a deleted dataset was attached and never advanced, so all clients were refused | One further file counted as proof that no gap follows | An existing archive is attached when it has reached the request that the cluster had applied at the command's start |
| fixes5-2 | A renamed archive with a symbolic link at its earlier path became a second archiver, and the first never advanced | It found its own `archiver.id` at the earlier path | The earlier path counts only if it has another device or inode number |
| fixes5-3 | `archive --until-sequence 0` exited with 0 after SIGTERM, without an attachment | The archive's end was compared with 0 | That command fails unless it has run to its end |

The replicas keep no records for a detached archive while it catches up. If too few replicas report their status at the start, a continuous archiver still attaches after its first file.

**Tests.** `resumed_archive_is_attached_only_after_it_has_caught_up`, `renamed_archive_keeps_its_identity_and_a_copy_gets_another` and `interrupted_attachment_fails`.
