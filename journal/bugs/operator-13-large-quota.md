# operator-13: a quota of 2^64 - 1 made a restored cluster unloadable

**Found by** a model tester of the operations.

**Symptom.** `load` rejected the `genesis.toml` that `restore --hosts` had written.

**Cause.** All configuration files were read through a table of signed integers.

**Fix.** They are deserialized from the parser's table, which keeps the digits.

**Tests.** `restore_to_an_earlier_request_keeps_later_revocations_keys_and_roles` loads such a quota.

**Cost.** None.
