# clients5-4: the replacement of a distrusted replica does not reply if it has hedged

**Found by** a model tester of the clients, before any release had relayed replies.

**Symptom.** Two of ten replicas send wrong authenticators, and a third causes hedges. 10 to 18% of the calls kept needing a poll.

**Cause, by reading.** Substitutes and replacements come from one ranking. A replacement that has started a hedge counts as an executor, and leaves its reply to the relay.
A distrusted replica that hedges can also displace a correct executor among the relay's first f + 1 receipts.

**Failed attempt.** A replacement always replied directly. In the simulator, four seeds had 0.028 to 0.049 polls per request before, and 0.012 to 0.044 after. In the tester's script, 14% of the calls still polled.
It left out the second cause.

**Fix.** While the client distrusts any replica, a substitute also replies directly. The other replicas select replacements for the request's actual certifiers too, since the relay forwards only their authenticators.

**Test.** `distrusted_replicas_cost_no_polls_while_a_late_executor_causes_hedges` (sim). In one run of the tester's script, 7 of 600 calls still took over two round trips.

**Cost.** Further reply messages for a hedged request, only to a client that distrusts a replica. A poll is still needed if the relay and a replacement see different certifiers.
`hedged_calls_poll_as_rarely_with_distrusted_replicas_as_without` is the expected failure. Of seeds 1 to 8, only the last has polls: 0.008 per request, and none without the liars. That they have this cause was not traced.
