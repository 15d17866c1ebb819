# clients2-1 and clients3-4: a client that had lost roles still got the proofs of its earlier requests

**Found by** a model tester of the clients, without any fault.

**Symptom.** A client was reduced from `clearing_house` to `firm`, or suspended. Its key got the proofs of its earlier reads, with other firms' margins.

**Cause.** The replica compared roles only for a key with roles of its own, and never asked the service. It also counted restrictions as roles, so a read-only key was refused the proofs from a time of `reduce_only` (clients3-4).

**Fix.** Every key needs the roles that the request had, apart from restrictions, and [the service must let it read the result now](../disclosure.md). It needs no revision.

**Tests.** `repeats_and_proofs_follow_the_roles_that_the_key_has_now` and `only_a_key_with_the_senders_roles_or_an_administrator_gets_a_record`.

**Cost.** A firm that loses any role needs an administrator for its earlier proofs.
