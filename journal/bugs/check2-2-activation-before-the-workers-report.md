# check2-2: `upgrade.py` activated revision 5 before all workers had started

**Found by** a model that ran the full check on 71be9ed2. Both runs with separate workers failed: `upgrade activate 5` was refused.

**Cause.** The script restarted all processes and ran the command at once. It refuses, as documented, until every worker has reported its versions.

**Fix.** The script follows the documented steps, and first waits up to 40 s until `upgrade show` says that all replicas are ready. The traffic continues meanwhile.

**Test.** The upgrades from 0.2 with seed 2 and two workers, and from 0.3 with seed 1 and one worker, failed before and pass now.

**Left.** In the moment between a worker's join and its report, the refusal says that the replica needs an upgrade. A repeat succeeds.
