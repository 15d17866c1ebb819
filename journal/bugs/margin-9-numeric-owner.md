# margin-9: a numeric name was read as another firm's identifier

**Found by:** a model tester of the margin service.

**Symptom:** With firms named by member number, one firm got another's portfolio, and a third firm was invented.

**Cause:** An owner without a letter was only looked up as an identifier, and an unknown one became a firm even with a `clients.csv`.

**Fix:** A number is looked up both ways, and refused if it denotes two clients. With a `clients.csv`, a new book's owners must all be in
it. In an export, an owner is always an identifier.

**Test:** `numeric_owner_denotes_exactly_one_listed_client` (margin/csv/tests/ambiguity.rs).

**Cost:** A `clients.csv` must list the numbered owners too.
