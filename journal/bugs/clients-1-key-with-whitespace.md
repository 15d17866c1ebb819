# clients-1: a key with outer whitespace applied twice

**Found by:** A model tester (clients).

**Symptom:** A deposit with the key `"DEP-17      "` from a fixed-width field applied through `selex call`, and again through the gateway.
So did one with the key `Ã©1`, sent as Latin-1.

**Cause:** HTTP removes the whitespace around a header's value, and its libraries send either UTF-8 or Latin-1. The other interfaces hashed
the text as given.

**Fix:** `IdempotencyKey::from_text` maps all texts that a header cannot distinguish to one: it trims them, also inside quotes, and decodes
Latin-1 text that is valid UTF-8. A key that this changes carries its earlier digest as an alias with a new marker, and the cluster looks
the alias up first, so a stored key is still found. Refusing such keys was the alternative. It would have failed the repeats of stored ones.

**Test:** `key_is_the_same_after_its_transfer_in_an_http_header` and `key_that_release_0_3_stored_with_its_padding_keeps_its_result` in
crates/selex-service/tests/idempotency.rs.

**Cost:** A padded key reads a second path of its table. Keys that differ only in padding or in that decoding are now one key. A key holds
one alias, so one that release 0.2 stored with whitespace inside its quotes is not found.
