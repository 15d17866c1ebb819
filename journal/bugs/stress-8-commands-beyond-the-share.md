# stress-8: rejected administrative commands passed a client's share of the history

**Found by** a model tester of overload.

**Symptom.** A suspended firm sent small administrative commands while the archiver was away, until the replicas released unarchived records.

**Cause.** The exemption that lets an administrator revoke a client applied to every sender.

**Fix.** It applies only to administrators.

**Tests.** `small_administrative_commands_of_an_ordinary_client_count_against_its_share`.

**Cost.** None.
