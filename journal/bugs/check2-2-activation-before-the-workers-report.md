# check2-2: `upgrade.py` activated revision 5 before all workers had started

**Found by** a model that ran the full check on 71be9ed2. Both runs with separate workers failed: `upgrade activate 5` was refused.

**Cause.** The script restarted all processes and ran the command at once. It refuses, as documented, until every worker has reported its versions.

**Fix.** The script repeats the command for up to 40 s while it gets that refusal, and fails on any other. The traffic continues meanwhile.
A first fix waited until `upgrade show` said that all replicas are ready. That failed in 1 of 17 runs, where a starved worker was dropped for 0.2 s between the two commands.

**Test.** The upgrades from 0.2 with seed 2 and two workers, and from 0.3 with seeds 1 and 2 and as many workers, failed before and pass now.

**Left.** In the moment between a worker's join and its report, the refusal says that the replica needs an upgrade. A repeat succeeds.
