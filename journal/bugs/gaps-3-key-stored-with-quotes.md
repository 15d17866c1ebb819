# gaps-3: a key that release 0.2 or 0.3 stored with quotes applied again with fewer

**Found by:** A model tester (gaps).

**Symptom:** A deposit with `"\"k\""` on release 0.3 applied again as `"k"` after the upgrade. So did `"k"` of release 0.2 as `k`. Those releases applied such repeats twice as well.

**Cause:** That of callers-4: a stored key is a digest of its text, and a request has aliases only from its own text. The alias of a quoted text was also sought only in the tables of release 0.2.

**Fix:** That alias is now sought in the tables of release 0.3 too. It comes last, since that release may have a result for each of the two texts.

**Test:** `key_that_release_0_3_stored_with_quotes_is_found_with_them`.

**Cost:** A request with a quoted key reads up to two more tables.

**Not fixed:** A repeat with fewer quotes than the stored text. A key has room for one whole alias, and a text has up to seven quoted forms. Giving every plain key the alias of the first would cover only that one, and
add its tables to every keyed request, long after the upgrade. It was not tried. **Expected to fail:** `key_that_a_release_stored_with_quotes_is_found_without_them`.

**From revision 4,** [earlier-keys](../earlier-keys.md) replaces this mechanism and its expected failures: a repeat that is not matched gets an unknown outcome and no effect.
