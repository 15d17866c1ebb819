# sessions-5: the repeat of an applied keyed call was reported as rejected

**Found by** a model tester (sessions).

**Symptom.** A repeat got HTTP 400 with `Request-Timeout: 0`, and 409 with the type `future` for `FUT` or with the caller as its explicit `owner`. The advice for a rejection is a new key.

**Cause.** The gateway reported errors of the transfer as errors of the operation. The canonical form kept a type that is never stored, and did not know the caller.

**Fix.** With a key, an invalid `Request-Timeout`, a wrong media type, and a body that is cut off, late or too large are unknown outcomes. From revision 3, the canonical form has one linear type, no owner
that is the caller, and no duplicate price. `Service::canonicalize_for_revision` and `list_notations` get the client. A key of release 0.3 is now also compared in each listed notation.

**Not changed.** HTTP 401 and 403 precede the key, and advise no new one. Python raises `ValueError` or `ConfigurationError` for its local failures, and `selex call` exits with 1 or 2. None of those is a rejection. An explicit
`price_floor`, price or `settlement_id` is not its default, since the two can have different results.

**Cost.** A mismatch with an earlier release's key of `list_instrument` hashes up to 228 notations.

**Tests.** `keyed_call_that_fails_for_its_headers_or_its_transfer_has_an_unknown_outcome` and `keyed_repeat_may_state_its_default_owner_or_another_linear_type`.
