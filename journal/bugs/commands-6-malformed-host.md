# commands-6: `replace` gave a slot to a host that cannot exist

**Found by** a model tester, as an untried lead.

**Symptom.** With the host `127.0.0.9:7400`, `http://x` or `a b`, the command removed a working replica, and the new one could not listen. `0.0.0.0` was accepted too.

**Cause.** An address only had to end in a port. Only a coordinator's key was validated.

**Fix.** Host lists and `add-worker` check a host's syntax and every given key. The rules of the replicated state and of stored settings are unchanged, so earlier requests keep their outcomes.

**Not changed.** No name is looked up, since its machine may not exist yet. A [former member's key](admin-5-replacement-by-the-current-member.md) is still admitted if the administrator lists it: the replica became healthy as the slot's one member.

**Test.** `new_process_needs_a_valid_host_and_key`.
