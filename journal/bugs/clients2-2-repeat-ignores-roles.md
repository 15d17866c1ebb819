# clients2-2: a key without the role for an operation read its reply, or blocked it, through the idempotency key

**Found by** a model tester of the clients, without any fault.

**Symptom.** The house's `prices` key repeated a keyed `clear_trade`, and got both firms' margins. If it used a reference first, the house's deposit with that reference failed for 24 hours.

**Cause.** The lookup of an idempotency key preceded every check of roles, and all signing keys of a client shared one entry. A client that had lost roles, or was suspended, could repeat its calls too.

**Fix.** From revision 5 on, [a repeat is authorized by the present roles](../disclosure.md#repeats), and a key with fewer roles binds the others only by the same operation, unless it was denied that.
Before that, replicas refuse a keyed call of a suspended client, or one for which only the client's other keys have the role, without ordering it.
That covers neither a client that has lost the role, nor a call that the key's roles allow.

**Tests.** `repeats_and_proofs_follow_the_roles_that_the_key_has_now`, `repeat_shows_a_result_only_to_a_key_that_may_read_it_from_revision_5_on`,
`key_with_fewer_roles_occupies_an_idempotency_key_only_for_its_own_operation` and `keyed_request_that_another_key_may_send_is_admitted_only_from_revision_5_on`.

**Cost.** 5 bytes per stored result. The replies to a key with fewer roles are stored in its client's key index. Before the activation, such a call is unauthorized at its timeout, instead of rejected at once, and can delay the other calls of its process.

**Expected to fail:** `client_that_has_lost_a_role_cannot_test_guesses_of_its_keyed_call`.
