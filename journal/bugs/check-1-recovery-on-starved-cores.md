# check-1: ten replicas with separate workers did not become healthy on starved cores

**Found by** two runs of the full check on 637cff95: `recovery.py --replicas 10 --workers 2` with `rollback wipe`, and with `wipe_in_outage`.

**Symptom.** After a wipe, status did not tolerate f faults within the scenario's 40 s. Neither record had another violation. Their 30 processes each shared 16 cores with other checks and builds, at a load average of over 100.

**Cause.** Not established. Coordinators kept dropping workers that had sent nothing for 300 ms, which may have kept one replica or another from being healthy.

Each passed once with the same seed when it could use all 32 cores of the equally busy machine. Both had passed on ed4a3471. No earlier build ran on the starved cores, so a regression is not excluded.

**Fix and test.** None.
