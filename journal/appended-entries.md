# Fetching insertions instead of pages

## Problem

An insertion into a table moved half of its leaf, so each fetch of a table carried whole pages: 52 KB per request on a [hot account](value-speculation.md), for about 250 new bytes.

## Options

| Option | Verdict |
|---|---|
| Each page remembers its recent edits, and passes them on with a fetch | No format changes. But a faulty source could plant a false history, from which a correct worker would then serve wrong bytes, and a page from disk has no history |
| Checksums of blocks, as in rsync | It would also serve portfolios. But the requester must hash its whole base, and a request for a node of 1 MiB would have 32 KB |
| Maintainers apply the certified insertion themselves | It saves only their fetches, which are already batched, and needs the payload in each persist job and the base's bytes in memory |
| **Leaves append their entries** | Chosen. An old page is then the start of the new one, which its digest proves. The source needs no state |

A request states each base page's length without its padding. The source hashes that much of its own page, and sends only the rest if the digest matches. So a wrong response still proves a fault.
A leaf is rewritten in key order when it splits, when a key is replaced, or when a quarter of it has expired. Lookups scan the whole leaf, which also reads the sorted leaves of earlier releases.
