# objects-7: a liar makes correct replicas disagree about a request for a lost object

**Found by** a model review, with the test for the attempt in [objects-2](objects-2-lost-key-index.md), in the simulator only. It takes a lost object, which is more than f faults, and a liar. **It is open.**

**Symptom.** A write names a lost object. The liar tells some replicas that it may have had a result, and the others that it never had one. The former give `OutcomeLost` and the latter `ObjectLost`.
A replica that contradicts f + 1 receipts exits. With four replicas and two that get the first statement, these seeds of ten showed both outcomes:

| The request writes | Seeds |
|---|---|
| only the lost object | 9 |
| also an intact object, and one correct replica restarts while it is in flight | 10 |

In the first case neither outcome changes an intact portfolio. In the second, the replicas disagree on whether the intact object is lost. The simulator stops at the first contradiction,
so what follows was not observed.

**Cause.** Each replica decides from the statements that it has received, and nothing makes a faulty replica send the same one to all.

**No fix was built.** Another threshold only moves the case in which the liar decides, as objects-2 shows. To ignore up to f such statements would turn an accepted write into a rejection, which was
[keys-1](keys-1-denied-result-of-a-lost-object.md). A block must decide the outcome, as it [decides an abort](ordered-aborts.md).

**Expected to fail:** `request_for_a_lost_object_has_one_outcome_despite_equivocal_statements`.
