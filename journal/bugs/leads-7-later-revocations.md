# leads-7: a restore to an earlier request undid later revocations

**Found by** a model tester of the leads.

**Symptom.** After `restore --until-sequence`, a key that the archive shows as revoked withdrew collateral. The output did not mention it.

**Cause.** The restore stopped reading at that request, and treated access like the book.

**Fix.** It reads the rest of the archive, and gives each restored client its last key, roles and revocation. Roles are included because a suspension is a role.
It lists each later command as kept or omitted, and each file that it cannot verify. Clients that were added later stay out. `--omit-later-access-changes` is for a
mistake that is itself such a command. `load` takes the clients from `genesis.toml`, so machines with archives of different lengths agree.

**Tests.** `restore_to_an_earlier_request_keeps_later_revocations_keys_and_roles`.

**Cost.** One more read of the archive's rest. A restore that would leave no administrator is refused.
