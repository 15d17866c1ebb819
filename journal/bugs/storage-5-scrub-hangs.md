# storage-5, byzantine-7: `selex scrub` never ended

**Found by** model testers of storage and of lying replicas.

**Symptom.** The command hung without output if a worker reconnected after its pass, or if a replica never reported the end of one.

**Cause.** The coordinator forgot the pass of a worker that rejoined, and did not repeat the request. The command had no timeout during the pass, and printed only at the end.

**Fix.** The coordinator repeats a request for a worker that joins, until a minute after the scrub and the recovery have ended. Replicas report progress, and `--timeout` applies to the pass too. A liar can invent progress, so the last f replicas get ten times as long as the others took, and at least ten timeouts. Each result is printed when it arrives. With `--replica` for at most f + 1 replicas there is nothing to compare with, so only progress counts.

**Tests.** `worker_that_rejoins_after_its_pass_repeats_it_only_while_the_request_is_awaited`, `replica_that_never_finishes_fails_after_the_results_of_the_others`.

**Cost.** The lines are in order of completion. A very slow correct replica needs a second run with `--replica`.
