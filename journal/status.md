# What "serving" means

**Problem.** Status, readiness and the page were green through a 2/2 split, with three of four workers dead, and with waits of
20 s. Each derived its answer from whether replicas *may* vote, which a replica without a quorum still may.

**Options.**

1. *Send a probe request.* It is the truth for one object and one client. But it needs a key and a request that every service
   has, it adds to the history, and `/readyz` and the alerts would still need a second rule.
2. *Let each replica observe its own progress,* and derive all four views from that. Chosen.

An idle cluster orders empty blocks, so the age of the last block shows a lost quorum without any traffic. Missing workers show in
heartbeats. Anything else shows as requests that wait while none finishes. The tests compare each verdict with a real call.

One correct replica that sees progress proves it, while one that sees none may be cut off. So f + 1 reports of progress win over any
number of reports of an outage, and with too few of either the answer is "unknown".

Refusals do not count as an outage: one client over its quota on an idle cluster would raise a false one.
