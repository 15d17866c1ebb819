# refusals-1: three leads about connections and retries

**Found by** a model review, by reading. None led to a change of the code.

| Lead | Result |
|---|---|
| Connections time out from a round trip of 2 s, since a heartbeat takes up to 1 s | Not reproduced. A gateway with 2.4 s and 2.8 s to four replicas had all of 64 calls accepted, at 0.2 and 3 calls/s, and kept its connections. Requests for the time are answered at once |
| f replicas that always refuse delay a retried call by up to 2f s | True by reading, once f + 1 replicas have refused it. It follows from one submission per 2 s, so a shorter delay needs more packets in an overload. The manual now states it |
| Redials come up to 2.5 s apart | True by reading: a pause of 2 s ends at the next tick. A query or the loss of 2f + 1 connections ends it at once, so no call waits for it. The manual now has that figure |
