# clients-6: requests were ordered after their callers' timeouts

**Found by:** A model tester (clients).

**Symptom:** In a burst of 100,000 `AsyncClient` calls with a timeout of 0.5 s, deposits were ordered up to 1.83 s after their calls.

**Cause:** The timeout started when the runtime first polled the call's task. Also, a call whose time had run out was still signed, with the
present as its deadline, and block time lags the present.

**Fix:** Python starts the timeout before it encodes the operation, and passes it in a `CallContext`. No attempt is signed without a
lifetime.

**Test:** `test_timeout_starts_before_the_operation_is_encoded` in python/tests/test_client.py;
`call_that_is_cancelled_or_has_timed_out_before_its_submission_is_not_signed` in crates/selex-client/src/tracker/tests.rs.

**Cost:** Calls that would have been late now fail. On a shared machine, 93 to 3,492 calls of such a burst were accepted.
