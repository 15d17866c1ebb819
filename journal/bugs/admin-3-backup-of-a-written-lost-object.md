# admin-3: `backup` never finished while a client wrote a lost portfolio

**Found by** a model tester of the operator's tools. The loss takes more than f faults.

**Symptom.** With five failing deposits a second, each backup waited 30 s, advised to try again, and left only `OUTPUT.incomplete-HEIGHT`.

**Cause.** Each failed write leaves a newer lost version, and a replica kept only the lost versions from its stable checkpoint on. So no replica confirmed the loss of the leased checkpoint's version, and none could search for it again.

**Fix.** A replica keeps superseded lost versions for as long as it keeps superseded versions on disk, which a lease extends. They answer only an administrator's `SearchVersion`, and affect no outcome.
One range of versions per object would be smaller, but could include an intact version between two losses.

**Test.** `leased_version_stays_confirmed_as_lost_after_failed_writes`.

**Cost.** Memory for each failed write during a lease, up to 2^20 versions. The record does not survive a restart: if fewer than f + 1 replicas keep it, that backup is incomplete, and the next one succeeds.
