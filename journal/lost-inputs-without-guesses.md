# Rejecting only the requests after a listed loss

**Problem.** Beyond f faults, a request with a lost input could get a wrong answer in two ways. It was rejected although up to f replicas may have had its result
([keys-1](bugs/keys-1-denied-result-of-a-lost-object.md)). And its rejection named an input that a worker had chosen, which changed when a copy returned ([returns-3](bugs/returns-3-rejection-names-another-object.md)).
Three expected-to-fail scenarios showed both.

**Choice.** Only the order justifies a rejection: a block has listed an input before the request. Every other request gets an unknown outcome, which names no object.

| Option for an earlier request | Result |
|---|---|
| Always `OutcomeLost` | Simplest, but the first trade with a lost portfolio would lose the intact counterparty, without any restart |
| Keep the objects unless f + 1 replicas may have had a result | The guess of keys-1 again: an accepted write would silently vanish from the intact object |
| Keep the objects only if all replicas state that they never had a result | Chosen. One of any f + 1 that answered a client is correct, so this is a proof |

The new `InputLost` has the digests of its inputs, key tables included, so it cannot depend on which copies exist. A restore needs it as a separate failure: after a chain of losses,
an unchanged `Digest::LOST` looks like a request that must be executed again.

A rejection still reads the key tables, so that a repeat of an accepted call gets its reply. It now counts as the request's execution: without a table it waits, and the votes of all replicas replace it.
The earlier attempt let a result count while a later block could still rename it ([rejections-1](bugs/rejections-1-repeat-after-name-votes.md)). Here each voter promises to take no result, as for any other request.

**What failed.**

- With the new rule alone, a power loss 50 ms after a request lost the intact object. Only the replicas that had tried to execute it had listed it as unanswered. They now announce the request, and f + 1 announcements make the others list it.
- Marking a rejected key "unless the worker lacks the index node" gave two digests once that node returned. The block now decides that the node is lost if f + 1 votes name it.
- A repeat of a rejection becomes unknown too once its key is marked. The fingerprints took that for a change of the logic, and stopped the replicas. A random scenario showed the changed repeat in 14 of 150 seeds.

**Deleted.** The votes on names, two task modes, the saved list of objects with failed writes, and the special fingerprint of a rejection.

**Cost.** A replica that was down when a request was ordered cannot state that it never had the result. If the loss was not yet listed, the request's intact objects are now lost, where they were kept by a guess ([K40](bugs/K40-loss-while-a-replica-is-down.md)).
The first call on a lost object is an unknown outcome, and only its repeat a rejection.

**What remains.** `OutcomeLost` still marks its key only if the worker has the index node. If that node is lost and returns before a checkpoint covers the request, replicas can differ in its digest, though not in the result ([K70](bugs/K70-returned-key-index.md)).
