# K27: a repair stalled in one simulated run

**Found by** the simulator's seed 1483, with the real agreement.

**Symptom.** A repair did not finish, once.

**Not reproduced.** Seeds 1483 to 1703 pass with the real agreement (180,702 requests). Other code makes a seed another run, and the
[journal](independent-check.md) does not name the commit that failed, so the original run was not repeated.

**Cause.** Unknown.

**Fix and test.** None.
