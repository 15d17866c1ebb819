# clients-14: a local failure of a keyed repeat was reported as a rejection

**Found by:** A model tester (clients).

**Symptom:** The repeat of an applied `open_portfolio` got 400 from a gateway without the owner's key file. After its codec process was
killed, a Python client raised `RejectedError` for every call.

**Cause:** Every failure to encode an operation counted as an invalid operation, also if it depended on the machine.

**Fix:** An unresolved name in a keyed call is 504, exit status 5 or `ConfigurationError`. `selex codec` reports it as `UnresolvedName`. The
Python client restarts its codec process, and raises `ConfigurationError` if that fails.

**Test:** `keyed_repeat_with_a_name_that_only_this_machine_lacks_has_an_unknown_outcome` in margin/cli/tests/cluster/gateway.rs;
`test_local_failure_of_a_keyed_repeat_is_no_rejection` and `test_killed_codec_process_is_restarted_without_sigpipe` in
python/tests/test_client.py.

**Cost:** A misspelled owner in a keyed HTTP call gets 504 instead of 400.

Release 0.5 removed this case and its tests, since [the order resolves names](../client-identities.md).
