# operator-2: the upgrade from release 0.1 left a gap in the archive

**Found by** a model tester of the operations.

**Symptom.** After the documented upgrade under load, the archiver exited with a gap.

**Cause.** Release 0.1 keeps its history in memory, and the runbook stopped its replicas together with the archiver, which is up to a checkpoint behind.

**Fix.** The records are gone before any code of a later release runs, so only the procedure has changed: it completes the archive with release 0.1 first. The earlier order still causes the gap.

**Test.** `test_archive_of_release_0_1_continues` (verification/test_known_issues.py) passes with a complete archive, and is expected to fail without one. It runs only if `SELEX_0_1` names the program of release 0.1.

**Cost.** Clients stop a few seconds earlier.
