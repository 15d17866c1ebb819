# history2-2: the link's window refused calls on a fast, distant link

**Found by** a model tester (history), as a regression of [callers-6](callers-6-burst-on-the-clients-link.md).

**Symptom.** With a round trip of 250 ms and ten idle replicas, under 400 of 2,000 calls with a timeout of 2 s were accepted. With 150 ms, a pause of all replicas for 3 s failed up to half of 7,000 calls.

**Cause.** The window grew only with what the link had delivered per round trip, which the window itself limited. After a pause, replicas also refused the attempts that had aged in their
sockets as overloaded. The client then halved its congestion window, which no answer on such a link was prompt enough to widen.

**Fix.** The delay that a burst adds to the least round trip bounds the bandwidth from below (`tracker/bandwidth.rs`), and the window grows to match it, at most 16-fold per round trip. A refusal in the second half of an
attempt's lifetime only causes a new attempt, if the call has time for one. A prompt answer may take the link's round trip longer.

| Option | Verdict |
|---|---|
| Grow by the ratio of the target to the last marker's queueing delay | Failed. A marker after a gap has no delay on a slow link either. Through 1 Mbit/s and 300 ms, 2,000 calls took 33 s instead of 12 s |
| The faster growth alone | 576 of the pause test's 4,000 calls still failed, and 1,394 before |
| Shrink only after consecutive late markers | Not built. The window reopens within three round trips |

| Real processes, at load averages of 50 to 300 | Before | After |
|---|---|---|
| 600 ms, 2,000 calls, timeout 5 s | 342 | 2,000 in two runs |
| 250 ms, 2,000 calls, timeout 2 s | 273 | 687, 1,090 and 2,000. Beside the last two, a client without a window got 1,733 and 2,000 |
| 150 ms, 7,000 calls across a pause | 6,116 and 6,271 | 7,000, 6,858 and 7,000 |
| 1 Mbit/s, 2,000 calls, with 0 and 300 ms | All in 11.5 and 11.9 s | All in 12.3 and 13.3 s |

**Tests.** `burst_succeeds_on_a_fast_distant_link`, `burst_succeeds_on_a_slow_distant_link` and `steady_calls_on_a_distant_link_outlast_a_pause_of_all_replicas` (sim).

**Cost.** A new client's burst of 2,000 calls still takes about two round trips longer than without a window.
