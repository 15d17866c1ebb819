# clients5-1: unequal links expired every attempt

**Found by** a model tester of the clients, without any fault.

**Symptom.** Two of four replicas are near a gateway, and two have a round trip of 2.2 s. 75 to 98% of the calls expire, also with a timeout of 30 s. With four slow links, none does.

**Cause.** The cluster's time was the lower median of all reports, and lagged by the distant replicas' 1.1 s. The round trip that lengthens attempts comes from the f + 1 fastest echoes. So an attempt of 1 s had expired when it was signed.

**Fix.** The time is the (f + 1)-th latest report. It still lies between those of two correct replicas, and with 2f + 1 reports it is the same as before.

**Test.** `calls_succeed_if_only_a_weak_quorum_is_near` (sim). Without the fix, 14 of 20 calls fail.

**What remains, by reading.** A faulty replica among exactly f + 1 near ones can echo at once and report an early time, which restores the lag. That needs links beyond the supported range.
