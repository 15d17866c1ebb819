# Several keys per client

## The problem

A client had one key. `client rekey` replaced it at one position in the order, so every process of the firm failed from then until its restart. A reporting
system needed the key that can withdraw collateral.

## The keys

| Option | Why, or why not |
|---|---|
| A read-only key is a client of its own that acts for the firm | Everything that is limited per client would be separate by construction. But its key file needs another identifier than the firm's, so a key from `keygen --client ID` would not work, and plans take key tables from the signing client while executions take them from the caller |
| **Further keys in the client's record** | Chosen. A request already carries its public key, so no request format changes, and a record without further keys keeps its bytes |

The profile's key always has all roles and may write. Removing it promotes the oldest other key without limits, and is refused if there is none. So an administrator cannot be
left with limited keys only. `client rekey` replaces all keys, because earlier releases promised that only the new key has access afterwards.

A key's own roles cannot simply replace the client's: a suspension of the firm would then miss the key. Nor can they be an intersection, which drops the suspension too. So a key stores which
of the service's roles are restrictions. It has a restriction if it or its client does, and any other role if both do.

The margin service let any client that was not suspended follow its changes, which a key without roles could then have done. It now needs a role whose replies show margins.
The gateway's readiness check used a query for changes, so it got a query of its own.

## Read-only keys

The engine refuses a request of such a key if its plan has a write. That includes a read with an idempotency key, which writes the client's key index. The refusal is not ordered: an
ordered failure of a keyed write would have to look up the key first.

| Shared with the firm's other keys | What a reader could do | Now |
|---|---|---|
| Sessions | Take a number, acknowledge a reply, evict a session, use the reply quota | It has none. Its replies are in the local table of recent reads, like large ones. Separate sessions were the alternative, but a poll names no key |
| The fair queue, the cost factor, the limit on forbidden requests, the share of the history | Get the firm's writes delayed or refused | They count it under another identifier, the bitwise complement of the client's |

In the simulation, a reader sent twice what the cluster executes for 2 s. A write of the same firm then took under 0.3 s, and 1.5 s if the flood used a key that may write. The first version of that test
failed at 1.9 s, because both keys shared one process, whose congestion window is per client and not per key.

What remains:

- The log names a reader that exceeds its share of the history by the complement.
- All keys of a client share the rate limit of its change feed.

## The gateway

It reads its key file each second, since a mounted secret changes without an event on the file, and a container may have no way to send a signal. It changes keys only after f + 1 replicas have
accepted the new one. So the file may be replaced before the registration, and a truncated file or that of another client changes nothing. A call keeps the key that it started with.
