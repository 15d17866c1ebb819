# entry-1: A faulty entry replica can send a client replies that it has not asked for

**Problem.** Every replica learns a client's reply address, and nothing binds a forwarded request to the address beside it. A review found two uses of that.

1. A replica answered each forwarded copy of an ordered request, without a signature check. One peer may forward 500,000 requests per second, and a reply can have 64 KiB.
   So one faulty replica could overflow a client's connections at all correct replicas. In the simulator, one replayed copy made five more replicas reply.
2. It can put the address on other clients' requests. The victim then gets up to the whole cluster's replies: at 40,000 requests/s, four replies of about 150 bytes are 24 MB/s (computed, not measured).
   The client ignores them, so no result is wrong, but a slower link carries little else.

**Options for the first.** Without any answer to an ordered request, the client polls. That raised the longest latency behind three censoring entry replicas to 261 ms, past the
test's 250 ms. So a forwarded copy still subscribes while the request has no result, and once per batch.

**The second is open.** Each replica shares a preimage with the client, so the client could add a keyed hash of the request's digest for each replica. That costs ten hashes and
about 20 bytes per request, and changes the wire format.

**A related stall is fixed.** A marker of the client's link window needs the entry replica's response. A request of over 32 KiB fills the window, and its acceptance acknowledges only the bytes
before it. An entry replica that ignored markers then blocked the client for good, since no request was sent whose fallback would replace it. The client now replaces an entry replica that lacks a response
500 ms and two round trips after a marker that f + 1 others have answered.
