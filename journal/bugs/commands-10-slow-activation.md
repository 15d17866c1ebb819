# commands-10: `selex replace` gave up while blocks led to its epoch

**Found by** a model tester of the operator's tools.

**Symptom.** With log writes of 0.9 s, or 0.8 s of delay between replicas, the command exited with 5 and "no new epoch within 60s".

**Cause.** The epoch starts 64 blocks after the request, and the wait for all of them had one fixed timeout.

**Fix.** The timeout restarts whenever f + 1 replicas report a greater height, until that has grown by 64. Later blocks do not count, because a repeated command also waits for a request that may never have been ordered.

**Tests.** `slow_blocks_extend_the_activation_timeout` and `activation_times_out_without_progress`.
