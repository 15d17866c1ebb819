# K19: keyed HTTP retries sustained an overload

**Found by** the [independent check](independent-check.md).

**Symptom.** At a load average of 190, HTTP calls waited for up to 194 s, and the cluster ordered over 26,000 repeats of keys.

**Not reproduced** in the simulator. Four replicas could execute 200 requests/s. One client offered 600 keyed writes a second for 10 s, and otherwise 120 or 160 (one run each).
Like an HTTP caller, it repeated each call at once after a timeout of 4 s, as a new request with the same key.

The backlog of about 4,000 calls drained at 80 and 40 a second, which is all the spare capacity. In the first run, 19,200 keys took 74,456 requests, of which only 19,214 were ordered.

**Cause.** Unknown. A shortage of executors alone did not cause it, since the excess expired before it was ordered. Ordered repeats need answers that arrive after the timeout, as from
a coordinator or gateway without CPU time, which the simulator does not model.

**Fix and test.** None.
