# margin-13: `get_market` exceeded its declared size

**Found by:** a model tester of the margin service.

**Symptom:** With 64 long class names, `get_market` and `deficits` always failed.

**Cause:** The bound left out the fields before the classes.

**Fix:** From revision 3, it includes them.

**Test:** `market_with_the_longest_names_is_listed` (margin/service/tests).

**Cost:** None.
