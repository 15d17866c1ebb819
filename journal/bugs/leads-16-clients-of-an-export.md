# leads-16: an imported export had other clients

**Found by:** a model tester that followed up leads.

**Symptom:** `A.key` belonged to a house client with the same name, and an unregistered owner became a firm.

**Cause:** The lowest identifier got the file, and every unknown owner was registered.

**Fix:** All clients of a repeated name get `client-ID.key`, with a warning, except for a standard client. An export's unregistered owner
stays unregistered. `client add` still accepts a name in use, as existing clusters may have such names anyway.

**Test:** `name_of_several_clients_is_no_key_file` (margin/cli/tests/cluster).
`owner_in_an_export_is_an_identifier_that_may_be_unregistered` (margin/csv/tests/ambiguity.rs).

**Cost:** None.
