# A window on large replies

## Problem

The link's window counted only what a client sends. 1,000 reads of 250 bytes passed it at once, and caused 262 MB of replies. Those looked like silence while they waited, so polls fetched each several times
([clients2-10](bugs/clients2-10-polls-multiply-large-replies.md)), and replicas closed the connections at 16 MiB ([clients3-1](bugs/clients3-1-large-replies-close-the-connections.md)).

## Options

Only the chosen one was built.

| Option | Objection |
|---|---|
| A replica skips a reply that is still queued | Polls go to other replicas too, and a concurrent write still waits behind the batch |
| A replica drops replies instead of closing | The same, and it retains large replies to reads only briefly |
| A fixed window of 8 MiB | That is 27 s at 10 Mbit/s. It also limits reads that declare 64 KiB and return little |
| A window that follows the calls' latency | A slow cluster would shrink it |
| **A window on declared bytes that follows the echoes of markers** | Chosen. An echo waits behind replies, but not for ordering or execution |

The tracker cannot plan a request, so the gateway and the Python client declare a read's size. Writes are never held.

| Rule | Reason |
|---|---|
| A marker every 100 ms while over 64 KiB are open, and for at most 3 s without a reply | Other clients send no further packet |
| A backlog is a marker that over f replicas have not echoed within 200 ms, the link's round trip and their own | Faulty replicas cannot delay polls. With the link's alone, [distant replicas looked like a backlog](bugs/fixes10-3-unequal-links-look-like-a-backlog.md) |
| The window starts at 256 KiB, grows fourfold per latency, and halves during a backlog | 512 KiB delayed a write by 2.5 s at 10 Mbit/s |
| The link is *filled* once any large reply arrives during a backlog, until no call has left the queue for 1 s | Late replies [fill it too](bugs/fixes12-1-short-reads-fill-the-link.md), and a steady load [never becomes idle](bugs/fixes12-2-refusals-long-after-a-stall.md) |
| On a filled link, a reply that took over 100 ms beyond the round trip and the ordering delay grows it by a quarter only | Fourfold growth overshot again: 2.1 s. A quarter for all replies needs 18 latencies to reach 8 MiB |
| A read that ends without a reply keeps its bytes until all but f replicas have echoed a later marker | Its reply may still be on the link |
| It stays below 8 MiB, scaled by the ratio of declared to actual bytes | Half of a connection's limit |
| A large read sends no polls for its expiry, only the usual ones | Those ask all replicas every 40 ms. At the end of a batch, they queued 9 s of replies at 10 Mbit/s |
| A queued call exceeds the window at its sending deadline, or is refused if replies have filled the link | [A full queue served only calls that expired](bugs/fixes10-1-paced-reads-never-recover.md), and [short calls cannot wait](bugs/fixes10-2-small-burst-of-reads-fails.md) |
| A read that is overdue without a backlog leaves the window | Reads of a hanging object must not hold back others |

## Real processes

Ten replicas and one gateway, in one run each on a machine that was loaded to twice its cores. The new code ran in a debug build.

| Case | Before | After |
|---|---|---|
| 20 reads at 10 Mbit/s: the batch; the next call; bytes over those of f + 1 replies | 10.3 s; 504 after 10 s; 4.8 times | 7.4 s; under 0.1 s; 1.7 times |
| 1,000 reads at 400 Mbit/s: accepted; connections closed; the slowest concurrent write | 337; all ten; 503 after 10 s | 1,000; none; 0.9 s |

## Cost

A burst of large reads needs up to four more latencies to open the window. A Rust program that declares no size, a Python client with another service's codec, and clients of 0.5 behave as before.
