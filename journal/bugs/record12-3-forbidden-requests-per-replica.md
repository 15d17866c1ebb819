# record12-3: more forbidden requests were ordered than the manual's 5 per second

**Found by** a model tester of the final build. Release 0.5 behaves the same.

**Symptom.** One firm's flood of `start_settlement` had 7 to 8 ordered per second, on four and on ten replicas. Each was rejected.

**Cause,** by reading. Like the other limits of admission, each replica applies this one to the requests that reach it, and they admit different ones.

**Change.** The manual says that the limit is each replica's. The code is unchanged, and no test was added.
