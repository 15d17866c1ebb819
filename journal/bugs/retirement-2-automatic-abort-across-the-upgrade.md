# retirement-2: an automatic abort of an earlier release is lost in the upgrade

**Found by** a model tester of recent fixes. It is [archives-2](archives-2-upgrade-applied-an-aborted-request.md) without a command.

**Symptom.** With one replica down, a deposit crashed the other three, which aborted it. No checkpoint covered that at the upgrade. With one more replica wiped, a third 5 s late, and a service that now returned,
two replicas exited at every start. No wrong read was seen.

**Cause.** The abort left nothing in the order, so the two replicas without a record execute the request, and are f + 1.

**Not fixed,** and no fix was built. Those two cannot tell it from any other request of the earlier release, and the one running witness may lie. `selex migrate` could refuse a crash record that no stable checkpoint covers,
but then no cluster could upgrade whose earlier release is stuck on that request, as in [archives-1](archives-1-upgrade-aborted-an-accepted-request.md).

**Test.** None of its own.
