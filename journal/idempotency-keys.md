# Where the evidence for idempotency keys and trade identifiers lives

[Growing tables](growing-tables.md) later replaced the fixed numbers of tables that are described here.

**Problem.** A gateway's own log of keys does not help at another gateway, after a restore, or for the command line. The evidence
must be replicated state. Trade identifiers need the same for a day, at up to 2 million for one portfolio.

**Options.**

1. *Client tables,* beside the sessions. Every coordinator holds them in memory and encodes a changed table again at each
   checkpoint. One gateway of release 0.1 retained 4 million keys; at 150 bytes each, that is 600 MB to encode each second.
2. *The history,* with an index from key to sequence number. The index has the same size problem, and a restored cluster has no history.
3. *Objects.* They are paged, on disk, held by f + 1 replicas, and already backed up and restored with the effect. Chosen.

**Keys.** A keyed request also writes one of its client's 256 tables. Writes to one object are serial, 250 a second at 4 ms, hence
the many tables. A table beside the portfolio would save a fetch, but would miss a key that is reused for another portfolio.

**Trade identifiers.** 2 million entries of 46 bytes do not fit an object of 8 MiB. Larger objects would raise every bound on peer
messages eightfold. Tables per bucket would let one firm fill another's. So a portfolio has up to 16 companions in its own bucket,
which exist only once they are written.

**The table.** Linear hashing splits pages in a fixed order, so relieving one full page can take a split of all of them. A B+ tree
with a one-page root splits the page that is full, and 1,023 root entries of 8 bytes cover exactly the largest object. With uniform
keys the first refusal comes after more than 5 MB of entries (`full_table_refuses_and_forgets_nothing_until_the_expiry`).

Failures are retained too. Otherwise a caller could be told "rejected" by one attempt while a delayed one takes effect.
