# fixes10-1: a steady load of paced reads never recovered from a stall

**Found by** a model tester of the day's fixes to the client and the gateway. No release had it.

**Symptom.** With 100 `get_positions` per second, a round trip of 100 ms and a timeout of 1 s, none of 1,800 calls succeeded after one stall of 1.5 s. A rise of the round trip to 300 ms did the same.

**Cause.** A call left the queue of [the reply window](../reply-window.md) only when its time had run out. So each free byte went to a call whose attempt expired on its way, and the window grows only with accepted replies.

**Fix.** A call leaves the queue at its *sending deadline*: two round trips, the ordering delay and 100 ms before its last attempt would expire. A backlog while replies are small no longer slows the window's growth.

**Test.** `steady_reads_recover_after_a_stall_and_after_a_rise_of_the_round_trip` (sim). In the tester's script, only the calls during the stall fail, and none after the rise.

**Cost.** On a full link, a call is refused that much earlier.
