# Revision 5 and wire version 7

**Problem.** Clients keep signing revision 4, and workers executed a request by its signed revision (K73). So no rule of the execution could change under load.
Release 0.5 also promises that its clients keep working after the activation, and those decode and hash the history record of a proof.

## The revision of an execution

A request is executed under the revision that a command has activated, or else under its own. `Rules::get_request_revision` is the one definition.
The order puts it into the task, and so into `Context::revision`. A speculation under another revision differs from the final task, and is discarded.
A plan is made before the position is known, so it depends only on the signed revision.

## In a history record

| Option | Verdict |
|---|---|
| Only derive it in a replay, from the `SetRevision` record | Feeds, proofs and `history` read single records |
| A new field, or a new tag for `full_node` | A gateway, Python client or verifier of 0.5 could no longer fetch or verify any proof |
| The high bits of the running time | Release 0.5 would print a wrong time |
| **One more size class, 192 plus the revision's number** | Chosen. The largest object has class 168. Release 0.5 keeps the byte, and pairs only as many classes as the plan has objects. It costs one byte per record |

The record has the number, not a `Revision`, so this release will verify the proofs of the next one.
An audit compares it with the revision that its replay derives.

## Wire version 7

A conversion by byte offsets, as in the example patch, does not suit fields that are nested in a status, and each field would need its own.
Instead a new field has the codec `since_wire_7`, and the transport decodes a frame of an old peer under one version and encodes it under the other.
Borsh passes no context to a field's codec, so the version is a thread-local value for the duration of that call.
Submissions, polls, replies, receipts, agreement and fetches are equal in both versions, and are passed on by their first bytes.

A payload or a command that release 0.5 cannot decode states its required revision, and no replica proposes it or votes for it before that is in force.
