# margin5-12: an upload undid the `tail_count` of a concurrent one

**Found by** a model tester of margins.

**Symptom.** Both succeeded, and the earlier count of 20 replaced the named 2: 146,574.90 instead of 205,876.50.

**Cause.** Nothing checked that the reviewed version was still the active one.

**Fix.** `DatasetUpload::replace_version` compares the active version after the transfer. Any later activation or removal unstages the upload's version, whose number is unique, so its activation fails. The replicas need no new rule.

**Test.** `upload_does_not_undo_the_tail_count_of_a_concurrent_one`.

**Cost.** One more ordered request per upload. The later of two overlapping uploads must be repeated. One whose staged version is replaced still waits for its idle timeout.
