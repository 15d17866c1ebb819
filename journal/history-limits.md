# One limit on the history, with and without an archiver

**Problem.** A model tester stopped an attached archiver, and let eight clients read. None reached its share, a quarter of the size limit, so the replicas released a deposit that
the archive lacked. Without an archiver, a second rule limited one flooding client, but not two ([K29](bugs/K29-history-flood-without-archiver.md)). Both rules ran only at admission, so a
faulty leader could order the refused requests.

**Choice.** `history/shares.rs` keeps one charge per client, and updates it once per checkpoint. The request path has one hash table update, and one lookup in a set that is normally empty.

| | A client is charged for | Its share |
|---|---|---|
| With an archiver | its unarchived bytes | a third of the space that unarchived records leave. At seven eighths of the limit, all clients are refused |
| Without one | its bytes beyond 64 KB/s per unit of weight, and beyond three times those of all but the K busiest clients | 1/2K of the limit. K is 2, plus 1 per 256 callers |

A share of the free space is the dynamic threshold of switch buffers. One flood stops at a quarter, as before, and n floods at n / (n + 3), so a light client is served for longer.

Replicas report their refusals in their inventories. Admission follows f + 1 reports. Voters abstain after 2f + 1 have lasted for 1 to 2 s.

| Other option | Why not |
|---|---|
| Each replica follows its own count | One small disk refuses all clients whenever it leads, and a restarted leader proposes what the others refuse |
| Voters follow their own count, or f + 1 reports | Faulty replicas could report to the voters but not to a correct leader, and so stop its blocks |
| A higher threshold for voters, instead of a delay | A checkpoint adds up to 32 MiB at once, which crosses both thresholds of a small history |
| Charges in the replicated state | A record's size is known only after its execution |
| A fixed quarter without an archiver | It limits only three floods, and refuses a firm with 39% of the traffic, as at a Zipf exponent of 1.5 |
| Never release an unarchived record on any replica | A quorum can go on ordering without a replica whose disk is small, which then fills. So that replica releases its copy if f + 1 peers keep theirs, and else abstains |

The earlier [limit on a group](bugs/K29-history-flood-without-archiver.md#several-clients) refused ordinary traffic because the group's *sum* was compared with the others' bytes. Each member now has that allowance.
In `ordinary_heavy_traffic_is_not_limited`, 74 MB/s from 5, 30 or 3,000 firms pass unchanged, the last with exponents up to 1.5 or with 16 busy house identities.

**Found on the way.** After a detachment, one replica that had missed it and f liars could attach the archiver again. That would now stop all clients, so a replica that has seen a detachment needs 2f + 1 peers
to undo it. A first version kept refused requests in the pool if they were proposed, although their block might never become final. And the size limit followed a free space that only a write refreshed, while a full history writes nothing.

A later test on real processes found that this still refused ordinary traffic: of four firms with 60%, 26%, 7% and 7% of the calls, the first got 6,618 of 10,500, and all of them under release 0.4.
The second firm was within its allowance, but as one of the K busiest it added nothing to that of the first. Now it does, in one further pass. A fixed point would let each colluding client
multiply the next one's allowance by four. One pass gives them no more than a further flooding client does.

**Measured** on four replicas on one busy machine, one run each, with a history of 4 or 8 MiB:

| Case | Result |
|---|---|
| The archiver is away, and 17 clients read | The first is refused at 29%, all at 90%. After a restart of all replicas, the archive continues, and its audit verifies all 809 requests |
| Two firms read without an archiver | Both are refused after 12 s, and a third is served. At their allowed rates, the oldest records were gone after 40 s |
| `peak` with small portfolios, an exponent of 1.1 and 4,000 requests/s, without an archiver | The history holds about 3 s. No client is refused, and all 120,171 replies are right |

**Cost.** A stopped archiver now stops the cluster. Two busy firms of weight 1 with next to no other traffic are limited like two floods, since replicas cannot tell them apart.

**What remains.** Without an archiver, traffic within the allowances shortens the history, and so do more than K floods. [No admission rule can prevent that](bugs/K29-history-flood-without-archiver.md#several-clients) and serve every ordinary cluster.
