# book-8: `client add` accepted a name that was in use

**Found by** a model review of the command line.

**Symptom.** Two clients had one name, and an `owner` of that name meant whichever had the key file.

**Cause.** Only the identifier was checked.

**Fix.** From revision 3, the replicas refuse the command. A revoked client keeps its name, since a new key lifts the revocation.

**Test.** `clients_are_added_revoked_and_rekeyed` (cli).

**Cost.** Each coordinator holds a second copy of the names.
