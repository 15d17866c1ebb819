# record4-1: the simulator's false statements of a loss tested almost nothing

**Found by** a model tester of the clients' record, in the simulator's source. It is a fault of the tests, and no wrong answer was seen.

**Symptom.** `FalseNoResult` named object 0 in every statement of a lost input. Replicas ignore a statement whose object is no input of its request, so these lies reached almost no decision.

**Cause.** The behavior took its causes unchanged from a constant list, which also lacked the evidence `ReceiptSeen`, `Answered` and `Certified`.

**Fix.** It names an input of each request, with every kind of evidence. It still names an unrelated object too, which tests that such statements are ignored. The oracle has three more rules:

- `OutcomeLost` needs a vote in a final block which states that a result may have existed.
- Only such a request may differ from the first outcome of its idempotency key.
- Two lost outcomes of one request give equal digests to all objects but the key index.

**Test.** `accepted_request_is_not_aborted_by_one_liar_and_two_slow_substitutes` runs each cause, and the random runs draw from them. 420 new seeds passed.

**Limit.** The oracle also counts a liar's vote for the first rule, so that rule is weak in runs with this behavior.
