# sessions-6: a kept request and a congestion window stopped all calls of a client

**Found by** a model tester (sessions).

**Symptom.** A client kept one settled request and started 15,000 withdrawals. After about 10,800 answers none followed until their timeout, on an idle cluster.

**Cause.** Read from the code, and not traced in a run. Thousands of calls of the exhausted session waited for a small congestion window. Each got a new attempt when it left the queue, and held the window for the second until that expired. Only then
did it move, to the end of the same queue.

**Fix.** An unsent request that must move does not count in the window, and keeps its first attempt. The queue's proofs of expiry thus arrive together. Moving it without that proof would be unsafe, since its caller can have read the signed attempt.

**Result.** The old client stalled in its first round. The new one completed all of 20. In one of them, at a load of 170 on 32 cores, no answer came for 8.4 s, for an unknown reason; in the others for at most 0.9 s.

**Cost.** Up to one session's window of such requests is outstanding beyond the congestion window.

**Test.** `queued_calls_of_an_exhausted_session_move_without_waiting_for_the_congestion_window`.
