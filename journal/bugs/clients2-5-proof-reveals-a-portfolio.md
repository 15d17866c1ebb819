# clients2-5: a firm computed another's collateral from the proof of its own rejected write

**Found by** a model tester of the clients, without any fault.

**Symptom.** A firm sent a write to another firm's portfolio, was rejected, and fetched the proof. That had the portfolio's digest, and a search of a few seconds gave its exact collateral.

**Cause.** A proof had the whole record, with the digest of each declared write. The same held for table nodes, and for the hashes of the sender's neighbouring records.

**Fix.** From revision 5 on, the running hash covers [a redacted record](../disclosure.md#digests-in-proofs), which is all that a proof shows. The proof of an older record is refused if the record or a hash on its path
would reveal an object that the key may not read. Proofs that were issued still verify, and still have those digests.

**Tests.** `firm_receives_no_value_or_digest_of_another_firms_portfolio`, `proof_of_a_salted_record_has_nothing_of_its_objects_and_cannot_replace_it`,
`no_record_or_hash_of_a_proof_reveals_an_object_that_the_key_may_not_read` and `proof_is_refused_after_a_denied_write_until_another_client_has_sent_a_request`.

**Cost.** 16 bytes and one short hash per record, and a decoding of each record when a chunk is verified. Only an administrator or the clearing house gets the proof of a trade or keyed request from before the activation.

**Expected to fail,** for two firms that cooperate: `no_hash_of_a_proof_reveals_an_object_to_two_clients_that_share_their_records`.
