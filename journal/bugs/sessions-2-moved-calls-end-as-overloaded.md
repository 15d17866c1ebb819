# sessions-2: calls that moved to a new session ended as overloaded

**Found by** a model tester (sessions).

**Symptom.** After an outage of 9 s, 128 of 2,000 calls with a timeout of 60 s ended as overloaded on an idle cluster.

**Cause.** A backlogged driver refuses a call that has waited an eighth of its timeout for it. It measured that from the call's start, also for a request that had just moved. Requests move together, which is a backlog.

**Fix.** For a moved request, the wait counts from the move.

**Cost.** None.

**Test.** `calls_that_move_together_after_a_long_wait_are_not_overloaded`.
