# holders-3: no call is accepted for 30 s after a long outage of some buckets

**Found by** the [release's figures](../release-0.5-figures.md#single-runs). [limits-2](limits-2-holders-3-K71-replays-after-an-outage.md) has the causes that were found at a lower rate, and their fixes.

**Symptom.** 78 buckets of four replicas had no holder for 300 s, under `trading_day` at 15,000 requests/s. From about 6 to 31 s after one holder's restart, the whole cluster accepted nothing.
The coordinators then had 3.5 million stored requests, and checkpoints caught up after 45 s. All 3,739,329 accepted replies were right.

**What was tried.** Nine simulated outages of 40 to 300 s at 300 to 2,000 requests/s without keys, with small caches and slow disks, showed no gap. So it probably needs the real number of stored requests, or CPU time that the simulator does not model.

A second real run stopped earlier, 150 s into its outage. The blocked requests had grown by about 30 per second, and then rose from 3,555 to 14,951 within 7 s. Its price updates have keys, so that is probably [holders-2](holders-2-keyed-shared-write.md).
The same may explain the earlier run that stopped after 110 s, which was attributed to the workers' bound on inputs.

**Test.** `benchmarks/workers.py outage` fails if any second has no acceptance. `test_other_buckets_are_served_during_and_after_a_long_outage` runs it if `SELEX_LONG_TESTS` is set.

**Fixed** with limits-2: [that command](../limits-on-idle-cores.md#five-minutes-without-a-holder) passed at 15,000 requests/s on `f2b1b6fa`, in one run.
