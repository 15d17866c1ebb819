# commands-2: a keyed repeat whose body was not JSON was reported as rejected

**Found by** a model tester, as an untried lead.

**Symptom.** After a keyed deposit had applied, its repeat with an empty or truncated body and a matching `Content-Length` got HTTP 400. The advice for that is a new key. A retry that reads a consumed stream sends such a body.

**Cause.** The fix of [sessions-5](sessions-5-repeat-reported-as-rejected.md) exempted syntax errors.

**Fix.** With a key, they are unknown outcomes too. JSON that is no valid operation still gets 400: it is another call than the one that applied.

**Cost.** A keyed first call with a syntax error gets 504. The message names the error.

**Tests.** `keyed_call_whose_body_is_not_json_has_an_unknown_outcome`. `verification/` sends such repeats.
