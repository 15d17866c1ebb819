# Aborts in the order

**Problem.** `Aborted` was a second agreement beside the order, and "I never had a result" was inferred from a clock, unsynced fingerprints and the
workers' files. Five cases on real processes contradicted a result (K3, K4, K5, K32, K33), and one left a deposit undecided for good (execution-6).
[The module](../crates/selex-types/src/abort_vote.rs) has the new rules and their argument. The options below were rejected by argument, not by measurement.

## The decision

| Option | Verdict |
|---|---|
| A third, revocable statement before the irrevocable one | A liar gives its statement to some replicas only. Those promise, the others retry and return, and nobody can move. Releasing a promise safely is consensus |
| Statements as replicated state | Not needed: whoever has the request and no later checkpoint applies every later block |
| A block with a start nonce voids all earlier votes, so that no vote needs a disk | Nonces are unsigned, so one liar could void the votes every 200 ms |
| Signed votes with a deadline in block time, a quorum of them in one block | Chosen. Each block is judged alone, and no checkpoint changes |

## Knowing that a request was never answered

| Option | Verdict |
|---|---|
| Sync a record before each reply | A disk write on every request's path |
| Sync a horizon ahead of time, and answer nothing beyond it | Every reply would depend on the coordinator's disk, and the requests within the horizon would stay unknown |
| List only the requests that are stuck, and remove an entry before its result is taken | Chosen. Normal traffic writes nothing |

The first draft synced the removal in the driver, before the reply was sent. But the ordering thread reads a session's result as soon as it is set, and a worker
computes later requests from its own outputs. So the tracker now defers that result and all later ones until the write has ended.

## What cannot be safe

Let a replica X be silent, and the other 3f time out on a request without using CPU time. Either X is down and the request deadlocks. Or X is cut off, it and f liars have
answered, and the other 2f machines are stalled. The correct replicas and the administrator receive the same messages in both cases, for as long as the stall lasts.
So any rule that aborts in the first case contradicts a result in the second. `selex abort` is the administrator's statement that X counts among the f. It names X in the order,
because with any 2f + 1 votes, correct replicas that are still retrying could be left out in place of X. It refuses if a reachable replica may have answered. `--force` remains for those cases.

## Review

Another model looked for counterexamples, and found two against crashes as evidence. A lack of memory or a failing device can crash all replicas alike, so the
signal handler now recognizes both. A new build can crash on a request that the old one answered; that remains, as a violation of determinism.

## Cost

- After a start, a replica executes nothing until its nonce is ordered. After a start of all, that is the restart rule's 1 s. Without a quorum it gives no result for requests in its log.
- A crash in a repeated execution needs a second crash on each replica, 5 s later.
- A deadlock needs `--force` if a replica was down when it was ordered and is up again, or if a coordinator ended within 2 s of it.
- When a request that had no receipt for 1 s finishes, that replica's results wait for up to two writes of a small file.
- A liar can delay a retry by as long as the retry may take: 50 s at first.
