# callers-1: the repeat of an applied call got HTTP 400 after the upgrade

**Found by:** A model tester (callers).

**Symptom:** Release 0.3 booked a keyed deposit of `19.989999999999998`. After the upgrade, the same bytes got 400, and the corrected call with a
new key applied again.

**Cause:** The fix of clients-10 refuses such a number before the key is looked up.

**Fix:** If a keyed call's body parses only without `Api::normalize_json`, as earlier releases read it, the gateway responds with 504, and asks
for another notation with the same key. `selex codec` reports such a line as `OutdatedNotation`. That step is the only new check of an
operation before it is sent. A number that it rewrites, such as `5e2`, keeps its canonical form, and so its key's outcome.

**Test:** `keyed_call_with_a_number_that_release_0_3_accepted_has_an_unknown_outcome` in margin/cli/tests/cluster/gateway.rs.

**Cost:** A first call in that notation gets 504 too, if it has a key.
