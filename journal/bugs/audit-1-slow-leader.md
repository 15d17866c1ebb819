# audit-1: a slow leader in the only quorum ordered no call

**Found by** a model tester of earlier fixes.

**Symptom.** With one replica of four down and log writes of 2.5 s on another, no call through the gateway was accepted for 83 s at a time.

**Cause.** The slow leader dated its blocks past the deadline of every attempt of 1 s. It was not skipped, since the stopped replica was the one suspect.

**Fix and test.** Those of [the remainders of ordering-7](ordering-7-slow-log.md#the-remainders): the other replicas measure the slow one's votes, and the client
lengthens its attempts. In the tester's case, 203 of 320 calls with timeouts of 20 s, which is eight log writes, are now accepted instead of 52 to 88. The longest gap is 24 s (one run).

**Cost.** See there.
