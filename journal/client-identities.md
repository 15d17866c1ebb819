# Resolving and checking the clients that a request names

**Problem.** Model testers of release 0.4 opened a portfolio for the unregistered identifier 103 and funded it. A firm that was registered as 103 later withdrew 1,000,000.00.
`--owner 101` selected client 101 although a firm was named `101`, because the caller's key files stood in for the registry. And `client rekey` lifted a revocation unasked.

## Who resolves an owner

| Option | Result |
|---|---|
| The caller queries the registry, and the order checks the identifier | Each of the four interfaces needs a further round trip, and firms could list each other's names |
| The order passes the identifier to the executors in the task | Every task and context grows for a rare operation. A key of release 0.4 retains the payload with the identifier, so its repeat with a name would be a conflict |
| **The order replaces the payload with one that has the identifier** | Chosen. Executors and idempotency keys see what release 0.4 sent. The history keeps the signed request, and a replay resolves it again with the same code |

`Service::resolve_clients` is called only for a plan with `AccessMode::Create`, so another request pays one scan of its accesses. That cost was not measured.
A speculative execution has the unresolved payload, and is wasted. The checker has no registry, so it counts such a request as unverified; no workload sends one.

Names are never changed or removed, and a number never selects a client by its name. So a later registration cannot make the repeat of an accepted key another request.
A first version read `0100` as client 100, which a test of its neighbors found.

## Identifiers that already own a portfolio

Only the objects have their owners, and the order cannot read objects.

| Option | Result |
|---|---|
| `client add` always reads all portfolios | Each registration costs an export, and a Rust program bypasses it |
| Register such owners as revoked placeholders | They need a key, a name and a row in exports, and the real firm needs a rename |
| A replicated set of such identifiers | Unbounded, in every manifest |
| **One replicated flag, `Rules::has_unchecked_owners`** | Chosen. An upgrade sets it, as does an import with such an owner, and a restore keeps it. While it is set, the order refuses `AddClient` |

`client add` answers that refusal by reading the portfolios at a later checkpoint, after which no request can add an unregistered owner. If it finds none, it clears the flag.
A cluster that has such owners pays for the check at each registration, until they are adopted.

**What remains.** `selex history --client` works offline, and still resolves a name by the key files. The `client` commands take only identifiers.
