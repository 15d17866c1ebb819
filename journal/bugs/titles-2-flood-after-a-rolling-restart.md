# titles-2: restarts ended the limit on a flood of the history

**Found by** a model review of the fix of [K29](K29-history-flood-without-archiver.md).

**Symptom.** After three of four replicas had restarted in turn, a flood displaced another client's record and was never refused.

**Cause.** A start lost both the latest callers and the flood's excess.

**Fix.** Records that a start or a state sync skipped count as another client's until they are read. A replica reads them, newest first, once a client's excess is half of what
is refused and no other caller is known. It also raises the excess of a client that f + 1 peers refuse to the limit.

Without the reads, a cluster's only client would be refused after each restart. Stored callers would not survive a wipe.

**Tests.** `flood_is_limited_after_restarts_that_follow_the_last_call_of_another_client`, `only_client_is_not_limited_after_restarts` (simulator).

**Cost.** A replica with one busy client reads its history once after a start, 4 MiB at a time. That client can be refused while a wiped replica still lacks records.
