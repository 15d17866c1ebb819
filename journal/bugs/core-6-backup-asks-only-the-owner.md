# core-6: a backup asked only each bucket's present owner

**Found by** a model tester of the core.

**Symptom.** After `add-worker` and one crash, a running backup failed with "no replica delivered".

**Cause.** A new owner fetches only current versions. The leased ones stay on the former owner, which nobody asked.

**Fix.** The second request to a replica for one object goes to all of its workers.

**Test.** `backup_finds_versions_on_the_former_owners_of_their_buckets` (operations).

**Cost.** Such an object takes one further round of requests.
