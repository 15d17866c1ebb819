# sessions-4: a key that is itself a quoted string applied twice

**Found by** a model tester (sessions).

**Symptom.** Python deposited with the key `"deposit-17"`, quotes included, as an ETag has them. An HTTP library quoted that text again for the repeat, and both applied.

**Cause.** `normalize_text` removed one level of quotes, so it was not idempotent.

**Fix.** It removes quotes, padding and double encoding until none is left.

Such a text now has three digests: the normalized one, that of release 0.3 with one level of quotes removed, and that of release 0.2 with none removed. A key has room for two. Dropping the third would apply a
call of release 0.2 again, as already happened for a padded text in quotes. So the six bytes that mark an alias hold a marker of two, and the third digest's table and first three bytes. An entry
with that prefix gives an unknown outcome with its sequence number. Four bytes do not justify repeating its reply. A longer key would change the request, the task and the archive.

**Cost.** For 24 hours after an upgrade from 0.2, such a repeat has an unknown outcome, and its call scans up to two tables. So has a new key of that form whose prefix matches by chance: one in 43,000, for a client with 100,000 stored keys.

**Tests.** `key_is_the_same_however_often_it_is_quoted` and `quoted_key_that_a_release_stored_does_not_apply_again`.
