# operator-2: the upgrade from release 0.1 left a gap in the archive

**Found by** a model tester of the operations.

**Symptom.** After the documented upgrade under load, the archiver exited with a gap.

**Cause.** Release 0.1 keeps its history in memory, and the runbook stopped its replicas together with the archiver, which is up to a checkpoint behind.

**Fix.** The records are gone before any code of a later release runs, so only the procedure has changed: it completes the archive with release 0.1 first. The earlier order still causes the gap.

**Why no later release can close the gap.** This is from release 0.1's source. A record has the request, its reply and the digests of its outputs, and must match the running hash.

| Source | What a stopped cluster of release 0.1 has |
|---|---|
| Requests after the stable checkpoint | All of them, with their inputs. The upgraded replicas already execute them again and store their records |
| Earlier requests | Blocks of 8 stable checkpoints, whose segments are then overwritten. An archiver may lag by 60 s. After that, a read has left nothing but the running hash |
| Their outcomes | None. Executing a request again needs the versions from before it, and only those of the last two checkpoints remain |

A short gap could be rebuilt offline from a backup, the archive and the log, but not every gap. Detecting it earlier does not help: `selex migrate` runs after the stop, and starting
release 0.1 again does not bring the records back. The archiver reports the gap at its first start.

**Test.** `test_archive_of_release_0_1_continues` (verification/test_known_issues.py) passes with a complete archive, and is expected to fail without one. It runs only if `SELEX_0_1` names the program of release 0.1.

**Cost.** Clients stop a few seconds earlier.
