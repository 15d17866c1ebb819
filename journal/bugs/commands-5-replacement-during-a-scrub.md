# commands-5: `scrub` succeeded although a new member was not verified

**Found by** a model tester, as an untried lead.

**Symptom.** A replica was replaced after its own result and before the command's end. The command exited with 0.

**Cause.** It fetched the membership only at its start.

**Fix.** It fetches it again before a success, and fails if a selected slot has another member.

**Cost.** A successful `scrub --replica` takes up to 5 s longer while another replica is silent.

**Test.** `scrub_fails_if_a_verified_replica_is_replaced_before_its_end`.

That test then failed once on a busy machine: the blocked command had lost its connections, and took no answer for an unchanged membership. It now needs f + 1 confirmations, and the test always outlasts the connections.
