# archives-3: `selex check` reported violations in a correct history of release 0.3

**Found by** a model tester of the operator's tools.

**Symptom.** A benchmark history without violations under 0.3 had 232.

**Cause.** The checker executes every request under the current revision, and the file's version did not change with it.

**Fix.** The file has version 3, so an older one is refused with its version. Its own release checks it, as for 0.1.

**Test.** `history_of_release_0_3_is_refused`.
