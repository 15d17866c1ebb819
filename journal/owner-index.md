# Listing a firm's portfolios

## The problem

Only an administrator could list portfolios, from a checkpoint's digest table, which has no owners. `selex deficits` therefore sent one request for each of the book's portfolios. A firm
needs its own, confirmed by f + 1 replicas, in a time that does not depend on the other 2 million.

## Options

| Option | Why, or why not |
|---|---|
| The owner's objects in its client record | 16 MB for 2 million portfolios, in tables that each checkpoint encodes again. It has no names |
| A local index on each worker | A replica stores only some buckets, so a complete listing would need f + 1 answers for each bucket |
| 16 objects for the whole book, chosen by the portfolio's name | The plan could name them, but a listing loads all of them, and they limit the book's size |
| **Objects per owner, which the order adds to the plan** | Chosen. A plan follows from the payload alone, and the owner may be the caller or a name. The order already resolves that owner, so it now also takes the owner indexes from the resolved payload's plan |

An owner has 16 objects with one name per line. They only grow, so a cursor is a position in one, and a page costs its own length. A new book puts up to 60,000 names into each, so it has one more object per firm.
`open_portfolio` appends to the one that the name selects.

A plan cannot name all of a firm's portfolios, so the deficits are one listing and one `get_margin` each. The command line, the gateway and Python each send those.
The clearing house must name an owner: an empty listing of its own portfolios would look like a book without deficits.

## Earlier books

An ordered state cannot be rewritten offline, so the index of an earlier book comes from requests. `selex index-portfolios` reads a verified checkpoint, and sends about 1,000 names per request. A checked request for each
portfolio would have needed 4 million requests, since the owner must be known first. The requests are accepted only until the last one has set a marker, and a listing without that marker is an error, never a short list.
A restore that omits a portfolio or an index object drops the whole index, and so the marker.

## Figures

`python/tests/measure_listing.py`, with four replicas, portfolios of 128 bytes and no simulated cost. These are medians of three runs in seconds, from an optimized debug build on a shared machine with 32 cores and a load average of about 100.

| Book | The firm's | Portfolios: command | HTTP | Python | Deficits: command | HTTP | Python |
|---|---|---|---|---|---|---|---|
| 20,000 | 667 | 0.13 | 0.02 | 0.01 | 0.26 | 0.13 | |
| 2,000,000 | 667 | 0.26 | 0.02 | 0.02 | 0.43 | 0.14 | 0.21 |
| 2,000,000 | 10,000 | 0.26 | 0.17 | 0.14 | 1.5 | 1.7 | 2.4 |
| 2,000,000 | 100,000 | 0.78 | 2.0 | 1.9 | 14 | 17 | |

Python first read 64 margins at a time, on threads, and took 8.9 s for 10,000. It now keeps 1,000 in flight on one event loop.

`selex index-portfolios` took 67 s for 2,000,000 such portfolios that release 0.4 had written, in one run. It reads every portfolio, so its time grows with the book's bytes.
