# keys-4: Python took an outdated notation for a failure of the codec program

**Found by** a model review of the fix of [callers-1](callers-1-keyed-repeat-in-outdated-notation.md).

**Symptom.** With `program`, a call without a key raised `ConfigurationError` instead of `RejectedError` if the codec answered `OutdatedNotation`.

**Cause.** The client did not know that variant.

**Fix.** It is treated like an unresolved name: a rejection without a key, and no statement about the outcome with one.

**Test.** `test_outdated_notation_is_a_rejection_only_without_a_key`.
