# reports-9: an unknown outcome became a `TypeError` in a process pool

**Found by:** A model tester (reports).

**Symptom:** The parent process got a pickling error instead of `OutcomeUnknownError`.

**Cause:** The error held the native request.

**Fix:** It is pickled without the request, which belongs to its process's session.

**Test:** `test_unknown_outcome_survives_pickling` in python/tests/test_client.py.

**Cost:** None.
