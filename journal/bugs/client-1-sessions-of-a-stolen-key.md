# client-1: the sessions of a stolen key blocked the next key for a minute

**Found by** a model review of the clients.

**Symptom.** A key's holder opened over 1,024 sessions with identifiers 55 s ahead. After a re-key, the new key's sessions were answered with `SessionClosed`.

**Cause.** An identifier could be as far ahead as a deadline, 60 s, and evicting its session raises the client's floor past it.

**Fix.** From revision 3, a request waits while its session's identifier is over 1 s ahead. Lowering the floor at a re-key is not safe:
the old key may be registered again, and its evicted sessions would then reopen.

**Test.** `sessions_that_a_stolen_key_dated_ahead_do_not_block_the_next_key` (sim).

**Cost.** The floor can still be 1 s ahead, for which a call moves from session to session. An identity that opens over 1,000 sessions within a second waits for the excess.
