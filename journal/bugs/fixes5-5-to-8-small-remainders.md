# fixes5-5, fixes5-6, fixes5-7, fixes5-8: remainders of four fixes

**Found by** a model tester of the fixes of keys, imports and output files.

| Bug | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| fixes5-5 | A `firm` key's denied `release_margin` bound the idempotency key of its client's unlimited key | That role is checked in the execution, and its error did not count as a denial | Both such errors do | `release_that_needs_the_clearing_house_is_an_access_denial` |
| fixes5-6 | Futures with a `put_call` of `N`, `NONE` or `F` were refused | Those were not known as values of linear instruments | They state nothing | `placeholder_states_nothing` |
| fixes5-7 | `--output /dev/stdout >> FILE` erased the file's contents | The path was opened again, and truncated | The descriptor is duplicated | `fifo_and_standard_output_receive_exactly_the_bytes_of_an_output` |
| fixes5-8 | Root's `init` replaced a service user's empty directory by its own | The staging directory had the parent's owner | It gets the owner of the directory that it replaces | `prepared_directory_keeps_its_owner` |

An `exchange_name` that differs between the positions of one instrument is still refused, since it may name two contracts. The message and the changelog say to start its name with `#`.
