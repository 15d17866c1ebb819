# margin-20: one kind of error hid another

**Found by:** a model tester of the margin service.

**Symptom:** A price error was counted as "1 more" of five quantity errors.

**Cause:** All errors of the service had one kind.

**Fix:** The error's variant is its kind.

**Test:** `errors_of_the_service_are_reported_by_kind` (margin/csv/tests/ambiguity.rs).

**Cost:** None.
