# keys-5: a Python request that was refused at the key quota stayed refused

**Found by** a model review of the clients. It was not reproduced on a cluster, whose quota takes 8,640,000 requests.

**Symptom.** `OverloadedError` says to pass its `request` to `call` again. After a refusal for the key quota, that gives the same refusal although the quota has refilled.

**Cause.** That refusal is an ordered outcome, which the session retains for the request's number.

**Fix.** The next call gives the request a new number. Its key keeps the effect single.

**Test.** `test_request_is_numbered_again_after_its_key_was_refused`, which supplies the refusal.
