# firms-5: after the upgrade from 0.3, a repeat by a portfolio's number was rejected

**Found by** a model tester (firms).

**Symptom.** Release 0.3 applied a keyed deposit to `GSI-1`. After the upgrade, its repeat with that portfolio's number got HTTP 409, whose advice is a new key.

**Cause.** The key's digest covers the name, which does not follow from the number.

**Fix.** A key that is in an object's table and not in the key index is from release 0.3. If `Service::has_ambiguous_earlier_form` holds for the repeat, a mismatch is an unknown outcome, as in
[K14](K14-notation-after-upgrade.md). For the margin service that is an operation with the number of a name, or with several names.

The portfolio has its name, which would give the first reply. But a task beyond the key quota, or with a lost portfolio, has only the tables.
Its outcome would then differ from that of a restore, which executes it again with the portfolio. **Expected to fail:** `repeat_of_release_0_3_by_number_gets_its_first_reply`.

**Attempt.** A prototype read the name from the portfolio, and passed that test. With the portfolio lost, the same repeat got `IdempotencyKeyUnresolved` instead of `Repeated`.
A restore and the fingerprints both treat such a difference as a contradiction, so it was not kept. Making them accept it has not been tried. A repeat beyond the key quota would stay unknown.

**Test.** `keyed_repeat_may_name_its_portfolio_by_its_object`.

**Cost.** For 24 hours after the upgrade, real reuse of such a key by such an operation is unknown too. It has no effect.

**From revision 4,** [earlier-keys](../earlier-keys.md) replaces this mechanism and its expected failures: a repeat that is not matched gets an unknown outcome and no effect.
