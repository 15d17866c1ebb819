# access3-1, access3-2, access3-3 and access3-5: faults in the first fix of clients2-2

**Found by** a model tester of [that fix](clients2-2-repeat-ignores-roles.md), without any fault. No release had access3-1.

| | Symptom | Cause |
|---|---|---|
| access3-1 | A limited key's keyed transfer was rejected for an unlisted instrument. Its repeat with the unlimited key took effect, beside the new attempt | No error of the service bound a key with further roles |
| access3-2 | A `prices` key's deposit to an absent portfolio blocked the house's later deposit | Every rejection by the order bound it, although that precedes the check of roles |
| access3-3 | A `prices` key tested guesses of the house's deposit, by 409 against 504 | A conflict was reported to any key |
| access3-5 | That key read the cause of a rejection from before the activation, with a firm's collateral | Such evidence has no sender, so no roles were compared |

**Fix.** A limited key's rejection binds the same operation, unless that key lacked the role or was denied access. A limited key without the role for its operation gets an unknown outcome for every guess.
A rejection without a sender shows its cause only to a key with all roles of its client.

**Tests.** `rejection_from_before_revision_5_loses_its_cause_for_a_key_with_fewer_roles`, `rejection_for_a_key_with_fewer_roles_binds_other_keys_unless_those_roles_caused_it` and `key_without_the_role_for_an_operation_cannot_tell_whether_it_was_the_first`.

**Cost.** `Service::authorize` now decides outcomes, so it must be the same in every build.
