# clients2-6: clients in forked processes share a reply address

**Found by** a model tester of the clients and connectors, without any fault.

**Symptom.** A Python program uses a client, and then forks workers that each create their own. Every call of all but one worker takes two round trips, 208 ms instead of 108.

**Cause.** `Tracker::new` draws the secret of the reply address with `rand::random`, whose generator is not reseeded after a fork.

**Open.** A fix would draw it from the operating system, as `Identity::new` does. The bug does not occur if the parent creates no client before the fork.

**Expected to fail:** `clients_in_forked_processes_have_different_reply_addresses` (client).
