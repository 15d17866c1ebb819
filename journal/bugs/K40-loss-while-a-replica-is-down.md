# K40: a request for a lost object loses an intact one if a replica is down

**Found by** a model review of [the rule](../lost-inputs-without-guesses.md) that fixed keys-1. **Open.** It takes more than f faults.

**Symptom.** A request writes a lost and an intact object, and is ordered while one replica is down and before the loss is listed. It gets `OutcomeLost`, which loses both. A restore with the archive brings them back.

**Cause.** The objects are kept only if all replicas state that they never had a result. A replica that was killed cannot know that of a request from before its start.

**An attempt, which failed.** A block kept the objects if 2f + 1 replicas never had a result, and the others had no sign of one. That passed this bug's test.
But in `repeat_has_an_unknown_outcome_after_the_loss_of_all_receipts`, an accepted write became `InputLost`, and so vanished from its intact object without an error.

## Why no rule is safe

Compare two runs, which both have f + 1 faults, the fewest that lose an object.

1. Replica X is killed. The object's f + 1 copies are lost, and the request is ordered. X starts again.
2. X is cut off from the correct replicas, and has the only correct copy. It gets the block from f liars, executes the request, and the client accepts their f + 1 replies. X then returns with an earlier disk that lacks the copy, and the liars deny their results.

Every correct replica, X included, has the same disk and gets the same messages in both. So nothing that X writes, such as a horizon or its log's end, can separate them.
Keeping the intact object is right in the first run, and a wrong answer in the second, which no restore undoes. Losing it is never a wrong answer.

A client that waited for 2f + 1 replies would separate them, at a further round of messages for every call.

**Expected to fail:** `request_for_a_lost_object_loses_nothing_else_if_it_is_ordered_while_a_replica_is_down`.
