# Lost votes stopped ordering for seconds

**Found by** a model tester, who ran `ordering_continues_under_message_loss` with another seed.

**Symptom.** With 20% of the frames lost, about one seed in 130 left a request waiting for over 5 s.

**Cause.** Only nullify votes were repeated. A lost notarize or finalize vote ended the term, and consecutive ones doubled the view timeout to 2 s.

**Fix.** A replica repeats its votes of the current and the previous view, unless they are final, once it has sent no vote for half of the base
timeout. The longest wait of 200 seeds is now 2.4 s.

**Test.** `ordering_continues_under_message_loss`, now with 21 seeds, including one that failed.

**Cost.** At most one small frame per 40 ms while a view is stalled.
