# clients2-11: `client rekey 101` took over the firm with that identifier, although another had that name

**Found by** a model tester of the clients, without any fault.

**Symptom.** Client 300 had the name `101`. The command locked out client 101, and wrote a key that withdrew from its portfolios. All `client` commands selected their client that way.

**Cause.** That of [connectors-1](connectors-1-numeric-name-of-an-owner.md). The order, `history` and the `client` commands each had a rule of their own, and `history` took the name `007` for client 7.

**Fix.** All call `selex_types::resolve_client`, which refuses an ambiguous text and accepts `id:N`.

A lookup needs a barrier and a stable checkpoint, for which a revocation should not wait. So a replica's status says whether any client has another's number as its name, and a command skips the lookup if
2f + 1 replicas deny that. A faulty replica can only force the lookup. Putting the text into the ordered command would have protected nobody before revision 5.

**Tests.** `number_that_is_another_clients_name_selects_no_client` and `text_selects_one_client_or_is_refused`.

**Cost.** One round of status queries per command. With a numeric name, or with replicas of release 0.5, a number takes as long as a name, and `id:N` does not.
