# admin-5: a repeated `selex replace` reported success although nothing was replaced

**Found by** a model tester of the operator's tools.

**Symptom.** With the slot's current key in the host list, the command was rejected. Its repeat said that the old key counted for nothing, while that key still voted.

**Cause.** The rejected attempt left `member.toml`. A repeat takes that member's presence in the membership as proof of its own earlier order (ordering-3), but it had been present before.

**Fix.** A member's key is refused before the output exists. The check uses the cluster's current membership, also with `--force`, since `cluster.toml` may be older.

**Test.** `replacement_by_the_current_member_fails_each_time`.

**Cost.** `--force` first asks for the status, which takes up to 3 s while a replica does not answer.

**Not changed.** A host list may name a key that an earlier replacement removed. The state has no record of former keys, and the command does what it reports: that key replaces the slot's current one.
