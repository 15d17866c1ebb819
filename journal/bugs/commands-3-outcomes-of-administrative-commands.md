# commands-3: administrative commands outlived Ctrl-C, and did not distinguish an unknown outcome

**Found by** a model tester, as an untried lead.

**Symptom.** A `client add` that a proxy delayed applied over 1 s after its process had ended. `client`, `replace`, `logic set` and `abort` exited with 1 whether or not their change might have taken effect.

**Cause.** Only `call` and the sweeps shortened their attempts, and only `call` had exit statuses.

**Fix.** `CallerArguments::connect` shortens every command's attempts. An error that is not final exits with 5, and so does a failure of `replace` after its request. An interrupted `settle` still exits with 1, and names the command that completes it.

**Tests.** `administrative_request_expires_within_a_second_of_an_interruption` and `administrative_command_with_an_unknown_outcome_exits_with_5`. For `abort`, the latter's proxies add an interrupted request to each status.
