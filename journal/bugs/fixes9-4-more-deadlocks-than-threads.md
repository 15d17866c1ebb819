# fixes9-4: more deadlocks than execution threads take many minutes to abort

**Found by** a model tester of the fix of [record9-3](record9-3-deadlocks-on-separate-workers.md), with real processes. **Open.** No fix was built.

**Symptom.** Four replicas with two workers of three cores each got eight requests that deadlock. None was aborted after 240 s in one run, and three after 330 s in another. With twelve cores, all took 153 s. No answer was wrong.

**Likely cause,** by reading. A process blames only the requests that have a thread, which differ between workers, while an abort needs the votes of all replicas at once.

**Test.** `eight_deadlocks_on_six_threads_are_aborted_within_2_minutes` is the expected failure. With six seeds they take 65 to 242 s, where one deadlock takes 40 s.
**It does not confirm the likely cause:** with twelve threads per worker they take 150 to 196 s, so most of that delay is record9-3's.

With 1 to 3 threads, 8 or 12 deadlocks and three seeds each, the simulator aborted all within the 75 s per request of `simultaneous_deadlocks_on_separate_workers_are_aborted`. The tester's runs ended before that limit.
