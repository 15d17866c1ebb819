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

**A failed attempt: a search for trailing spaces.** The commit "Try a search for keys that were stored with trailing spaces" has it, and the next one reverts it. Replicas get only
a key's digest, so the key's 32 bytes carry its text instead, if that has at most 25 bytes. The request then reads the slots of that text at every width up to 255.
That passes the test above. But each width has its own path in a table of release 0.3, and its own table in release 0.2. `measure_search_for_padded_keys` gave this for one new key,
in the test profile on a busy machine, with all objects in memory:

| Stored keys | Median time without the search, and with it | Inputs | Their bytes |
|---|---|---|---|
| 3,000 of release 0.3, on one object | 28 µs, 2.4 ms | 3, 3 | 0.7 MB, 0.7 MB |
| 30,000 | 26 µs, 2.9 ms | 4, 19 | 1.4 MB, 6.7 MB |
| 1,000,000 | 33 µs, 3.1 ms | 5, 175 | 2.9 MB, 138 MB |
| 100,000 of release 0.2 | 18 µs, 2.3 ms | 4, 166 | 0.1 MB, 15 MB |

Of that time, 0.5 to 0.9 ms is planning, which every coordinator does for every request. The prototype was not tuned, and did not end the search after 24 hours. Neither would reduce the
inputs within those hours, when every short key of every client would pay them: a busy portfolio's calls would each load over 100 MB. A limit on the inputs would give those calls
an unknown outcome, or leave the bug for them. A UUID does not fit the key, so it would also need a longer request. The search was not kept.

**From revision 4,** [earlier-keys](../earlier-keys.md) replaces this mechanism and its expected failures: a repeat that is not matched gets an unknown outcome and no effect.
