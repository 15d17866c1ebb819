# losses-2: the retry of a deadlock stopped all other calls

**Found by** a model tester of 5ea7d706, with real processes. No answer was wrong, and no release had the bug.

**Symptom.** With one of four replicas down, a deadlock on one object stopped another client's writes to other objects for about 49 s, from the first restart until the abort.

**Cause,** by reading. A deadlock was recorded like a crash, whose retry runs alone. So it excluded all other executions on every replica for its timeout of 40 s.

**Fix.** [That commit is reverted](K17-hang-while-a-replica-is-down.md#a-reverted-attempt-thread-states-as-evidence).

**Test.** The repository has none. With a build that omitted the check for deadlocks, the tester's other calls had no gap over 2 s in 150 s.
