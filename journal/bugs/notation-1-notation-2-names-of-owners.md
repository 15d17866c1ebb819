# notation-1, notation-2: an owner's name could still select another firm

**Found by** a model tester of the fix of [connectors-1](connectors-1-numeric-name-of-an-owner.md), without any fault.

**Symptom.** On a machine without its key file, a firm named `client-101` was taken for the identifier 101 (notation-1). So was a firm named `101` whose key file could not be loaded (notation-2).

**Cause.** That fix wrote an identifier as `client-ID`, which is also a valid name. The lookup took every read error for an absent file.

**Fix.** The notation is `id:N`, since no name has a colon. A key file that exists and cannot be loaded fails the call, with an unknown outcome if it has a key.

**Test.** The assertions with `client-777` and with a damaged file in `number_that_is_the_name_of_another_client_is_no_identifier`.
