# stress-3: cheap requests made voters refuse correct leaders' blocks

**Found by** a model tester of faulty clients.

**Symptom.** While one firm read absent portfolios 10,000 times a second, views timed out, and another firm waited over 10 s.

**Cause.** A proposer's window grows with the measured throughput, which counts declared costs. Requests that are far cheaper than declared grew it
without a limit. Voters allow a backlog of eight unscaled windows.

**Fix.** A proposer also stops at half of the voters' limit, in their measure: the backlog's declared cost. Not counting the requests that the order
rejects would have left every other cheap request, such as a denied one.

**Test.** `proposal_stays_within_the_limit_of_the_voters_at_any_measured_throughput`.

**Cost.** A service that declares far more than its real cost now has at most four windows of declared work in flight. Between four and eight, its
rate can be lower than before.
