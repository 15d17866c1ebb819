# margin-1: firms numbered from 1 got the house's roles

**Found by:** a model tester of the margin service.

**Symptom:** A `clients.csv` with `1,GSI` and `2,NTC` imported. GSI could set prices, and NTC could deposit to itself.

**Cause:** An empty cell took the value of the standard client with that identifier, whatever the row's name.

**Fix:** A standard client's defaults apply only if both identifier and name match. A row with another name must state `roles`, and for
identifier 0 `is_administrator`; its other defaults are a firm's.

**Test:** `only_a_standard_client_has_its_privileges_by_default` (margin/csv/tests/ambiguity.rs).

**Cost:** A file that renames a standard client must now state its settings.
