# operator-15: replicas confirmed an archiver's position before they wrote it

**Found by** a model tester of the operations.

**Symptom.** After a crash of all replicas just after an archive started, they knew of no archiver, and released its records.

**Cause.** The response did not wait for the next write of the history.

**Fix.** Each change of the position is written, and the response waits for that write. It states the position, so a replica that ignored the query no longer counts as a confirmation.

**Tests.** `archiver_position_is_confirmed_only_once_it_is_written`.

**Cost.** One more small write per archive file and replica. The archiver waits up to 20 ms plus that write.
