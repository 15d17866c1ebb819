# callers-4: a padded key that release 0.3 stored applied again through HTTP

**Found by:** A model tester (callers).

**Symptom:** `selex call` of release 0.3 made a deposit with the key `"DEP-17      "`. After the upgrade, its repeat through the gateway applied again.

**Cause:** The stored digest is that of the padded text. The fix of clients-1 derives it from the padding, which hyper removes.

**Fix:** The gateway finds the padding in the connection's input, and gives the key the same alias as the other interfaces do.

**Test:** `padded_header_finds_the_key_that_release_0_3_computed_from_its_text` in margin/cli/tests/cluster/gateway.rs.

**Cost:** The gateway scans its input for line ends.

**Not fixed:** If a library or a proxy removes the padding, nothing in the request determines the stored digest. Trying trailing spaces alone would
take up to 254 lookups per call. A key also holds only one alias, which a quoted or doubly encoded one needs for itself. Release 0.3 applied
those repeats twice as well. docs/upgrades.md has the step for the 24 hours in which such keys exist.

No migration helps: the entry has only 12 bytes of a hash of the padded text. So the state after `"DEP-17 "` cannot be told from that after `"DEP-16"` with the same payload, except by guessing the padding, which is any sequence of five
whitespace characters on either side. Refusing each new key as unknown while an earlier entry has the same payload would exclude the repeat. It would also refuse every second deposit of the same amount, under any key,
for 24 hours after each upgrade. **Expected to fail:** `key_that_release_0_3_stored_with_padding_is_found_without_it`.
