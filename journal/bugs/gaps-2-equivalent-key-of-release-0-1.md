# gaps-2: an equivalent repeat of a key of release 0.1 applied twice, or got 409

**Found by:** A model tester (gaps).

**Symptom:** After the upgrade, `a` repeated as `"a"`, the reverse, and UTF-8 repeated as Latin-1 each applied again. `100` repeated as `"100.0"` got 409, and the key `""` got 400.

**Cause:** The gateway compared the header's bytes and the payload exactly, as release 0.1 did, and validated the key first.

**Fix:** It looks up the header's bytes, and then every quoting and encoding of the key that fits the 255 bytes of release 0.1, before it validates the key. A different payload gets 409 only if the operation
has exactly one form in release 0.1, and otherwise an unknown outcome.

**Tests:** `key_is_found_in_other_quotes_and_encodings` and `key_that_the_old_gateway_stored_has_no_second_effect`.

**Cost:** A gateway with stored keys computes about 7 digests per keyed call, or about 40 if the key is not ASCII.

**Not fixed:** Padding inside a stored key's quotes is callers-4. A repeat in another notation gets no reply, as in K14.
Release 0.2 accepted `""` too, and stored it in the cluster, so that repeat is still rejected. Accepting it would give all callers with an unset variable one key.
**Expected to fail:** `key_of_two_quotes_that_release_0_2_accepted_can_be_repeated`.

**From revision 4,** [earlier-keys](../earlier-keys.md) replaces this mechanism and its expected failures: a repeat that is not matched gets an unknown outcome and no effect.
