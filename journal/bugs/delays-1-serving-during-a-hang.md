# delays-1: the status said "Serving" long after the last block

**Found by** a model tester of the ordering delay, as a regression of the fix of [ordering-7](ordering-7-slow-log.md#the-remainders).

**Symptom.** After two log writes of 5 s, the writes hung. The status returned from OUTAGE to "Serving" without a new block, and stayed so for 45 s after the last one.

**Cause.** The outage threshold was three ordering delays without a limit, and also applied to a silence that was already reported. Stalled writes raised it although they ordered nothing.

**Fix.** The threshold changes only with a new block. And 5 s without a block are an outage on any cluster: a call waits for at least two blocks, and its default timeout is 10 s.
While blocks arrive, the time without a finished request still follows the ordering delay.

**Test.** `hang_after_stalled_log_writes_is_reported_within_5_s`.

**Cost.** A cluster whose blocks are over 5 s apart reports outages, also if calls with long timeouts succeed.
