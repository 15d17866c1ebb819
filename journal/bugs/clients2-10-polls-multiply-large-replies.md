# clients2-10: polls multiply large replies on a slow link

**Found by** a model tester of the clients and connectors, without any fault.

**Symptom.** A gateway with 10 Mbit/s from ten replicas sends 20 `get_positions` with replies of 64 KiB. The replicas send 4 to 5 times the needed bytes, and the next call times out after 10 s. The same reads pass one at a time.

**Cause.** A queued reply looks like silence, so `Tracker::send_poll` polls all replicas again. Each queues the whole reply for every poll.

**Open.** A fix would skip a reply that is still in the connection's queue, and needs the window of [clients3-1](clients3-1-large-replies-close-the-connections.md).

**Expected to fail:** `call_after_a_batch_of_large_reads_is_answered_at_once_on_a_slow_downlink` (sim). With eight seeds, that call takes 28 s, and under 3 s in the control.
