# Unsigned requests used up a client's limit on forbidden requests

**Found by** a model tester, by reading the code.

**Symptom.** In a test of admission, 100 unsigned requests in a client's name got that client's own forbidden requests refused as throttled, so it
never saw the service's error.

**Cause.** The limit was charged in the screening before the signature check.

**Fix.** The screening only reads the limit. A request is charged when it enters the pool.

**Test.** `only_verified_requests_count_against_the_limit_on_forbidden_ones`.

**Cost.** Unsigned forbidden requests reach the signature check, as all other unsigned ones do.
