# What a key may learn about earlier requests

**Problem.** Model testers read other firms' data in three ways: from [the digests in a proof](bugs/clients2-5-proof-reveals-a-portfolio.md), from
[proofs after a loss of roles](bugs/clients2-1-proof-ignores-present-roles.md), and from [the repeat of an idempotency key](bugs/clients2-2-repeat-ignores-roles.md).
Each interface had its own rule, or none. The rejected options below were not built.

## Everything that a client receives

| Answer | Authorized by |
|---|---|
| A reply, an error or a listing | The execution, with the signing key's roles at the request's position |
| A poll's answer | Possession of the request's digest, which covers a random number |
| The repeat of an idempotency key, and a proof | `selex-service/src/disclosure.rs`, which asks `Service::authorize_result` with the key's present roles |
| A feed | `authorize_watch` with the key's present roles. A line has only its recipient's side |
| Status | Public. Its root covers the last block's digest, and nothing names a client |
| Checkpoints, objects and the history | An administrator's key |

## Digests in proofs

A digest of a portfolio lets its holder test guesses. So does that of a table node, even in a firm's own successful write: the node holds the replies to the house's keyed trades,
and a firm can choose a portfolio number that shares another portfolio's table.

| Option | Verdict |
|---|---|
| Refuse the proofs of rejected writes | The sender knows all of that record but the digest. It tests its guesses against the record's hash in the proof of its next read |
| Refuse every proof that reveals an unreadable object | Chosen for records from before revision 5, which cannot change. For good, it would deny firms the proofs of their trades and keyed writes |
| Salt the digests with the running hash or the chunk's other records | In a quiet cluster the sender knows those |
| **Hash a redacted record, in which a salted digest replaces the digests and sizes** | Chosen from revision 5 on |

The salt is 16 bytes of the block's digest. All replicas have it, it covers every earlier block, and only administrators receive it. It is stored in the record, since an archive has no blocks.

The redacted form is a valid record of release 0.5, so that release's clients verify new proofs. A peer could then send it in place of the stored record. So a chunk's records are always redacted before they
are hashed, and a second redaction gives another hash. That needs each record decoded when a chunk is verified, but not when it is built.

For an older record, the replica checks each sibling, each later chunk and the chunks before the path. A hash is harmless if it covers a record that another client has signed.
Two firms that share their signatures can still test guesses that way, until the records of revision 4 have left the history.

## Repeats

| Question | Option | Verdict |
|---|---|---|
| Who may see a stored reply | Whoever may access the portfolios now | A request that the order rejects has no portfolios among its inputs |
| | **Whoever may read the owners that the reply names** | Chosen. It also covers the replies from before the activation |
| Who may see a stored error | **A key with the sender's roles, which the evidence now has** | Chosen. The service cannot tell whose data a text has |
| What the others get | A rejection | False for a call that took effect, and the caller would send it again with a new key |
| | **An unknown outcome** | Chosen. A stored rejection stays a rejection |
| A limited key uses an idempotency key first | Refuse its forbidden calls before ordering | It can use an allowed one, such as `get_market`. Before revision 5 this is all that is possible. I first applied it to every key, since any may have lost roles, but a refused call keeps its session from acknowledging, so any firm's mistake could delay its other calls |
| | Separate idempotency keys per set of roles | A repeat with another signing key would take effect twice |
| | **Append the use with further roles to the same entry** | Chosen. A lookup reads the same pages, and each operation keeps its outcome |
| Which of its rejections bind the others | None of the service's | My first version. [A rejected call then took effect](bugs/access3-1-access3-2-access3-3-limited-keys.md) |
| | **All that its roles have not caused** | Chosen |

A `firm` key of a client with `clearing_house` can still test guesses of that client's keyed withdrawals from other owners' portfolios, by a conflict against an unknown outcome. Hiding that needs
the guess executed, and an audit would then execute a request that may have been aborted.
