# clients2-6: forked processes shared one reply address

**Found by** a model tester of the clients and the gateway.

**Symptom.** A Python program used a client, and then forked four workers that each created their own. Three of them got no reply until they polled, so each call took two round trips.

**Cause.** The secret of the reply address came from `rand`'s thread-local generator, which is not reseeded after a fork. The choice of a replica for a proof or an upload used it too.

**Fix.** Every random value of the client comes from `create_generator`, which the operating system seeds.

**Test.** `clients_in_forked_processes_have_different_reply_addresses`.

**Cost.** One system call for each client, proof and upload connection.
