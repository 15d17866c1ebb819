# leads-4: a deposit applied twice after a restore omitted its table

**Found by** a model tester of the leads.

**Symptom.** After `restore --omit-lost-objects`, a repeated keyed deposit applied again. The restore named no object.

**Cause.** An absent table counts as empty, and hides the nodes below it. The [key index](K1-key-reused-for-another-object.md) covers only the loss of a portfolio's table, and only its keys.

**Fix.** A restore replaces a lost table node by one with a mark, so the nodes below it stay reachable. A key without evidence gets an unknown outcome while a marked node may
have had its only entry. For an index node that is 24 hours. For another node it lasts until the keys from before revision 3 have expired, which the rules now record as
`unindexed_key_expiry`. The margin service refuses a trade identifier that it cannot find for 24 hours after a mark. The restore names each omitted object, and a table's portfolio.
An unknown order identifier is refused likewise, for the longest duration of a reservation.

**Tests.** `restore_names_omitted_objects_and_repeats_no_request_whose_key_they_had`, `key_without_evidence_is_unresolved_until_the_keys_of_a_lost_table_have_expired`,
`netted_trade_is_not_booked_again_after_a_restore_omitted_its_table_node`.

**Cost.** A new key or trade cannot be told from a lost one, so it is refused too for those 24 hours. Each keyed request and new trade reads one more page per table node. The rules grow by 8 bytes.
