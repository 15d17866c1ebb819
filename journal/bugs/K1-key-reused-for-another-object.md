# K1: one idempotency key credited two portfolios

**Found by** the design of release 0.3, which accepted it for speed. A model tester of the known limits reproduced it.

**Symptom.** A key that was reused with another first portfolio, or for a shared write after an ordinary one, applied again instead of getting HTTP 409.

**Cause.** A key was stored only in the table of its request's first object, so no other request could find it.

**Options.** Only the last was built; the others' figures are calculated for 1.5 billion keys a day.

1. *A set of keys in the coordinators.* That is over 12 GB in each, and in each checkpoint.
2. *A separate request that claims the key.* It needs no fetch, but doubles the latency and the ordering work of each keyed call.
3. *All evidence in tables of the client,* as in release 0.2. An entry has about 220 bytes, so either the objects are large and slow to fetch, or
   there are 16 million of them.
4. *An index per client, beside the objects' tables.* An entry of a successful write has 52 bytes. Chosen.

**Fix.** From revision 3, each keyed request also writes one of its client's 256 key indexes, which the key alone selects. An index is a
[growing table](../growing-tables.md) with nodes of 64 KiB, since most executors must fetch them. Its identifiers are disjoint from those of objects' tables.
A successful write's reply stays beside its object. Every other result is in the index, which also fixes [K28](K28-keys-in-another-firms-table.md).

A shared write uses the index too, so the shared key tables and their quota are gone. All requests wait for a shared write. So a proposer takes
one only while its index has no unfinished write; otherwise any client could make the whole cluster wait for its own chain of writes. Admission counts
the writes of one index as a chain, since a client can choose keys that are in one node.

If the index has a key and the object's table does not, a restore has omitted that table. The answer is then `IdempotencyKeyUnresolved`, an unknown outcome.

A key that release 0.3 stored is in no index. Its repeats are found, but its reuse for another portfolio is not, until it expires within 24 hours.
No migration can index it. Its entry has 12 bytes of a hash of the client, the portfolio and the key, from which neither the client nor the key follows. The history has the keys, but replicas
retain different parts of it, and a restore drops it. That leaves a lookup in every portfolio's table for each keyed request, or refusing every new key for 24 hours. Release 0.3 documented that scope
of its keys, and a repeat is always found. **Expected to fail:** `key_of_revision_2_conflicts_with_an_operation_on_another_object`.

**Tests.** `key_conflicts_with_an_operation_on_any_other_object`, `shared_write_is_not_proposed_behind_an_unfinished_write_of_its_key_index`, and the
simulator's oracle, which now has one first use per client and key.

**Cost.** [cost-of-fixes](../cost-of-fixes.md) has the figures. A keyed request fetches index nodes unless its executor has them, and writes one more object. A client has up to 256 more objects until it has
used about 200,000 keys. A keyed price update can delay all requests by a fetch. Beyond f faults, a lost index node fails a 256th of its client's keyed requests. The loss of another object [does not spread to it](ledger-2-loss-through-the-key-index.md).

**From revision 4,** [earlier-keys](../earlier-keys.md) replaces this mechanism and its expected failures: a repeat that is not matched gets an unknown outcome and no effect.
