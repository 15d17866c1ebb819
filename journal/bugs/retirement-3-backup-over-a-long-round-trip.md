# retirement-3: a backup of 0.3 MB takes six minutes over a round trip of 2 s

**Found by** a model tester of recent fixes.

**Symptom.** Under load, it took 0.9, 19, 46 and 352 s at round trips of 0, 0.6, 1.4 and 2 s, and was correct. At 2 s, `scrub` failed on its timeout of 5 s.

**Cause,** by reading. The window admits as many downloads as succeeded in the last 2 s, so at that round trip it stays at four.

**Fix and test.** None was tried.
