# margin-14: a 65th class deleted another

**Found by:** a model tester of the margin service.

**Symptom:** An accepted class vanished from `get_market`.

**Cause:** A new class replaced any numbered class without instruments.

**Fix:** From revision 3, it replaces only one that has no scenarios either.

**Test:** `new_class_replaces_only_one_without_scenarios` (margin/service/tests).

**Cost:** A book with scenarios in all 64 numbered classes must reuse one by its number.
