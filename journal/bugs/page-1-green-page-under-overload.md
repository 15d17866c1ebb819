# page-1: a green status page while calls fail from overload

**Found by** a model tester.

**Symptom.** Four replicas shared one core, and two clients sent 3,000 writes/s each with 5 s timeouts. For seconds at a time the page was green
with 0 refused, while over 2,000 calls/s failed.

**Cause.** After refusals a client sets a congestion window, and queues or ends its excess itself. The replicas then refuse nothing, and their
pools are short, so they stopped reporting overload after 5 s. The page showed their count of refusals as if it were the clients'.
It also kept its last green sample while queries timed out (page-3).

**Fix.** Submissions already carry their wait in the client. A mean over 250 ms now extends an overload. It cannot start one, since it is unverified.
Under overload the page shows refused and waiting requests as unknown, with the replicas' counts as lower bounds.

**Tests.** `client_waits_extend_an_overload_but_do_not_start_one`, `waiting_and_refused_counts_are_unknown_while_clients_may_queue_calls`.

**Cost.** A registered client that overstates its waits can prolong a reported overload and its alert. It could already do so by sending more.
