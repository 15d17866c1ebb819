# fixes6-2: the resolved repeat of an applied key was reported as expired

**Found by** a model tester of the client. Release 0.5 has it too.

**Symptom.** A keyed deposit had applied. Its repeat failed in an outage, and `resolve_request` said that it "had no effect, and never will".

**Cause.** `resolve_request` turned a request's error into that of its key only if the request had a successor. `send_request` always does.

**Fix.** Both always do.

**Test.** `unsent_keyed_request_says_nothing_about_its_key`.
