# clients2-4: batches of keyed `open_portfolio` timed out on an idle cluster

**Found by** a model tester of the clients and the gateway.

**Symptom.** Of eight batches of 1,000 keyed `open_portfolio`, 40 to 75% got 504, and the firm's other calls waited 9 s.

**Cause.** A keyed creation is two requests: one reserves the key, and its successor creates the object. The first held its number until the call ended, so the session
could not acknowledge the reservations' replies. Once they filled the reply quota, the client sent one request per round trip. A successor after `TableNodeFull` or `EarlierCallsUnresolved` had the same fault.

**Fix.** Every request releases its number when it gets a successor. No call needs its reply from then on: a send continues with the successor, and a concurrent `resolve_request` reports an unknown outcome.
The successor takes over the count of calls in progress. Otherwise a result that waits for Python's event loop would make its session look blocked.

**Tests.** `reservation_of_a_key_does_not_hold_back_the_acknowledgement_of_its_session`, `successor_acknowledges_the_reply_of_its_predecessor` and `call_guard_keeps_a_successor_from_blocking_its_session`.

**Cost.** One small allocation per request. A keyed creation still takes two requests: in two runs of a test build on a busy machine, the 8,000 calls took 4.1 s, against about 2 s without keys.

**Open.** A read waits behind the burst, since a client's requests are ordered as they arrive. `read_passes_a_burst_of_keyed_creations_of_its_client` (sim) is the expected failure.
