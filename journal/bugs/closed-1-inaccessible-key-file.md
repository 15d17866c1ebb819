# closed-1: an inaccessible key file counted as absent

**Found by** a model tester of the fix of [notation-2](notation-1-notation-2-names-of-owners.md), without any fault.

**Symptom.** If the caller could not search `clients/`, or `101.key` was a dangling link, `--owner 101` still opened the portfolio for another firm.

**Cause.** `Path::exists` is false for every error.

**Fix.** Only `NotFound` for the directory entry means absent.

**Cost.** A caller that cannot search `clients/` must write every owner as `id:N`.

**Test.** The assertion with a link in `number_that_is_the_name_of_another_client_is_no_identifier`.
