# K27: a repair stalled in one simulated run

**Found by** the simulator's seed 1483, with the real agreement.

**Symptom.** A repair did not finish, once.

**Not reproduced.** The [journal](independent-check.md) does not name the commit that failed. It lies between fa5ede6, which first ran the real agreement in the simulator,
and f9fd9ac. Seed 1483 passes on fa5ede6 and on six later commits of that range: 3fcff47, 3488dd9, 292ee58, fba9192, a406e81 and 6a97722.

Of 538 seeds from 1400 on fa5ede6, only 1419 fails. With one replica stopped, two others stay `repairing`, and a request gets one reply in 30 s. That may be the same
bug. The seed passes on 3fcff47, 292ee58 and fba9192, where it is another run. On the present code, the 245 seeds from 1400 pass with the real agreement.

**Cause.** Unknown.

**Fix and test.** None.
