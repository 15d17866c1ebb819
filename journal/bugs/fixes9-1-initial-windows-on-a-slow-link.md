# fixes9-1: a burst of thousands of clients stops results on slow replica links

**Found by** a model tester of [start-1's fix](start-1-new-clients-cause-a-lasting-backlog.md), which causes it. The bug is open.

**Symptom.** Four replicas had 4 Mbit/s each, and 2,000 connected firms sent 3,000 requests/s for 2 s. The burst's median latency was 10 to 19 s, against 3.4 and 3.8 s before that fix. One run accepted nothing for 15 s. No answer was wrong.

**Cause,** by reading. An idle link has had no queue, so each entry replica forwards up to 1 KiB per client ahead of its votes. The window closes only when the late acknowledgements arrive.

**The fix stays,** since start-1 stalled the intended load on fast links. An idle replica cannot tell the two cases apart, unless it measures or is told its links' bandwidth.
Dividing the window among the entry replicas would not help: by calculation, each forwarded about a quarter of it here.

**Test.** `first_burst_of_many_clients_leaves_a_slow_link_to_the_votes` is the expected failure.
