# stress-9, history-3: a rejected `open_portfolio` used quota and blocked a name

**Found by** model testers of faulty clients and of recorded histories.

**Symptom.** A suspended firm's `open_portfolio` was rejected, but counted against its object quota for good. With a chosen identifier, it also kept
another firm's name from ever being opened.

**Cause.** The order creates an object and charges the quota, and only the execution checked the caller's roles. The order cannot undo that later,
since it must not depend on outcomes.

**Fix.** From revision 3, the order calls `Service::authorize_creation` before it creates an object. An error is the request's outcome, and an
idempotency key retains it. The checker's serial execution does the same.

The order does not call `Service::authorize`. That is documented as advisory and has no revision, so an existing service may change it between builds,
which would split the state. An empty object still remains if `execute` fails for a reason that the new method does not cover, or is aborted. Objects
that earlier releases left stay.

**Test.** `forbidden_creation_uses_no_quota_and_no_identifier` in the simulator, and `order_refuses_to_create_a_forbidden_portfolio`.

**Cost.** One more decoding per creation. Speculation mispredicts a rejected creation, as it does one beyond the quota.
