# clients-15: connections that did not read held the gateway

**Found by:** A model tester (clients).

**Symptom:** 64 connections without a token kept all callers out, and SIGTERM did not end the process.

**Cause:** Writes and the shutdown had no timeout, and nothing freed a connection for a new caller.

**Fix:** A write fails after 30 s without progress. The shutdown ends 2 s after the gateway's timeout. At the connection limit, a new
connection evicts one that has had no authorized call for 2 s. A first version counted any request as activity, and the reproduction still
failed with it on a busy machine. The OpenAPI document, which needs no token, is now also encoded once instead of per request.

**Test:** `unread_response_holds_neither_its_connection_nor_the_shutdown` and `idle_connection_does_not_keep_a_caller_out` in
crates/selex-gateway/src/server.rs.

**Cost:** At the limit, a request or a response whose transfer takes over 2 s can be cut off.
