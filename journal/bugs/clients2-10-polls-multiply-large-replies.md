# clients2-10: polls multiply large replies on a slow link

**Found by** a model tester of the clients and connectors, without any fault.

**Symptom.** A gateway with 10 Mbit/s from ten replicas sends 20 `get_positions` with replies of 64 KiB. The replicas send 4 to 5 times the needed bytes, and the next call times out after 10 s. The same reads pass one at a time.

**Cause.** A queued reply looks like silence, so `Tracker::send_poll` polls all replicas again. Each queues the whole reply for every poll.

**Fix.** [The reply window](../reply-window.md). No large read polls while the echo of a marker waits behind replies.

**Tests.** `call_after_a_batch_of_large_reads_is_answered_at_once_on_a_slow_downlink` (sim) was the expected failure, with 28 s for that call. `large_replies.rs` has further cases.
