# entry-1: A faulty entry replica can send a client replies that it has not asked for

**Problem.** Every replica learns a client's reply address, and nothing binds a forwarded request to the address beside it. A review found two uses of that.

1. A replica answered each forwarded copy of an ordered request, without a signature check. One peer may forward 500,000 requests per second, and a reply can have 64 KiB.
   So one faulty replica could overflow a client's connections at all correct replicas. In the simulator, one replayed copy made five more replicas reply.
2. It can put the address on other clients' requests. The victim then gets up to the whole cluster's replies: at 40,000 requests/s, four replies of about 150 bytes are 24 MB/s (computed, not measured).
   The client ignores them, so no result is wrong, but a slower link carries little else.

**Options for the first.** Without any answer to an ordered request, the client polls. That raised the longest latency behind three censoring entry replicas to 261 ms, past the
test's 250 ms. So a forwarded copy still subscribes while the request has no result, and once per batch.

**Options for the second.**

| Option | Result |
|---|---|
| A keyed hash of the request's digest for each replica, from the shared preimage | Rejected: ten hashes and about 20 bytes per request |
| The client signs the address | Rejected: it changes the stored format of requests, and a signed attempt outlives its address |
| The subscription lists client identifiers | Rejected: anyone can sign a request with a victim's identifier and their own key, and the victim would get the refusals |
| The subscription lists signing keys | Chosen: the digest covers the key, so the entry replica cannot change it. It costs two hash lookups and no bytes per request (not measured) |

The client sends a new key to all subscribed replicas just before its first request, without waiting. If the batch arrives earlier, a poll gets that reply.
A confirmation states the number of keys, and the client repeats them with its next request for the time if some are missing.
Subscriptions are unauthenticated, so a connection has at most 1,024 keys. Requests with further keys go to all replicas.

Two processes with one key can still be sent each other's replies, which that client's own rate bounds.

**A related stall is fixed.** A marker of the client's link window needs the entry replica's response. A request of over 32 KiB fills the window, and its acceptance acknowledges only the bytes
before it. An entry replica that ignored markers then blocked the client for good, since no request was sent whose fallback would replace it. The client now replaces an entry replica that lacks a response
500 ms and two round trips after a marker that f + 1 others have answered.
