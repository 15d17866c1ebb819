# listing-4: many returned copies stop checkpoints while all replicas are healthy

**Found by** a model tester of ordered losses, on real processes. No release had it.

**Symptom.** After the loss of 3,000 portfolios, two replicas got their stores back. Of 20 reads of portfolios that both had, 8 had no answer, and checkpoints stopped.

**Cause.** A vote always named the lowest 256 returned objects. Those with a single copy never get f + 1 votes, and filled it.

**Fix and tests.** Those of [listing-2](listing-2-losses-without-a-quorum-fill-the-vote.md). On four real replicas, all 20 reads are now accepted.
