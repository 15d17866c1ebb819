# clients6-2: a rejected keyed call applied after its client regained a role

**Found by** a model tester of the clients, without any fault. It is a regression from release 0.5, by [clients2-2's fix](clients2-2-repeat-ignores-roles.md).

**Symptom.** A gateway's key was limited to `trade_source`, and its client lost that role. A keyed `book_trade` was rejected. After the role had returned, the same gateway's repeat was applied.

**Cause.** A denial of a limited key did not bind a caller with further roles. The evidence has the sender's effective roles, and not its key, so the same key counted as another.

**Fix.** Such a denial binds the same operation of a limited key that has at least the sender's roles, since that may be the sender.

It first bound every limited key. A model tester of that fix (fixes14-3) then saw a `clearing_house` key get a `firm` key's denial, and later the result of the unlimited key's repeat.

**Cost.** A limited key gets the denial of another whose roles it includes, if the operation and the idempotency key are equal. A new idempotency key works. As for the denied key itself, an unlimited key can still apply that call, and the repeat then gets that result (fixes16-5).

| Option for the remainder | Verdict |
|---|---|
| Store the key's own role mask in the evidence | It is complete, but changes the task, the history record and the key tables, which were final |
| Every use binds every limited key | A `prices` key could again occupy all idempotency keys of a limited `clearing_house` key |
| Every use binds the same operation of all keys | A `prices` key could again have a predictable deposit of the house rejected |

**Open.** After a client gains a role, a limited key can use its idempotency key for another operation. Its repeat also passes a denial if the key now has all of the client's roles or has also lost one,
and so does a repeat that had got a conflict with a limited key's call. No operation takes effect twice.

**Tests.** `limited_key_keeps_its_rejection_after_its_client_gains_the_role` and `denial_of_a_limited_key_does_not_bind_one_with_other_roles`. `limited_key_keeps_its_idempotency_keys_after_any_change_of_roles` is the expected failure.
