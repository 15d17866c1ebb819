# stress-5: administrative commands stalled a cluster with 99,000 clients

**Found by** a model tester of the limits.

**Symptom.** 3,000 `UpdateClient` commands took 9 s of each coordinator's ordering thread, and status reported an outage.

**Cause.** Each command rebuilt the list of administrators' keys from all clients.

**Fix.** The registry keeps the administrators' identifiers, which only a registration changes, and rebuilds the list from those.

**Test.** `commands_do_not_visit_every_client_of_a_full_registry`.
