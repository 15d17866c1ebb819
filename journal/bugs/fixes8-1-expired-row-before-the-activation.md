# fixes8-1: before revision 5, an expired option's row of zeros got only a warning

**Found by** a model tester of [margin3-4's fix](margin3-4-relisted-name-inherits-array.md), which caused it.

**Symptom.** In an upgraded cluster, the upload passed, the eighth settlement removed the option, and a later listing of its name needed no margin for 100,000 short calls.

**Cause.** The fix replaced the confirmation by a rule that applies only from revision 5.

**Fix.** Until that revision is activated, every row of an expired instrument needs the confirmation. Arrays that were uploaded before the expiry still apply to a later listing if the removal precedes the activation.

**Test.** `array_of_an_expired_instrument_is_doubtful_only_before_revision_5`.

The same tester found that a `put_call` of `00` avoided the check of [margin3-9](margin3-9-placeholders-refused.md). It now counts as 0, in `code_0_that_only_some_instruments_have…`.
