# Planted bugs

A test suite that passes says little until it is known to fail. A temporary patch put 22 bugs into `selex-protocol`, each
behind an environment variable, and the scenarios in `crates/selex-sim/tests/scenarios` ran once per bug. With no bug
enabled, all passed. The random runs were not used here.

| Bug | Scenarios that failed | One of them |
|---|---|---|
| Certify an outcome with f receipts | 9 | `three_colluding_maintainers_are_outvoted` |
| Skip the digest check of a fetched object | 2 | `wrong_object_bytes_are_rejected` |
| Skip the digest checks of an object from disk | 1 (a) | `damaged_object_is_found_and_repaired` |
| Prune versions when a checkpoint is built, before it is stable | 30 | `power_loss_while_a_checkpoint_is_stable_on_only_some_replicas` |
| Prune blocks when a checkpoint is built | 61 | the same |
| Report a hold job, and so vote, before the sync | 40 | `power_loss_at_every_step_of_a_checkpoint_loses_nothing` |
| Claim `holds_all` across a gap | 23 | the same |
| Call a checkpoint stable without f + 1 holders per bucket | 34 | `substitute_holds_the_changes_of_a_maintainer_that_withholds_its_votes` |
| Drop a bucket without `holds_all` from its maintainers | 2 | `former_maintainers_keep_their_copies_until_the_present_ones_are_complete` |
| Drop a bucket despite a later claim of one's own | 2 | `every_replica_is_wiped_in_turn_under_load` |
| Count a vote that names another voter | 1 (b) | `vote_in_the_name_of_another_replica_counts_for_nothing` |
| Skip the digest check of a synced table | 2 (c) | `false_heights_and_wrong_tables_do_not_stall_a_sync` |
| Skip the signatures of a certificate | 2 | the same |
| Never rebuild an unavailable version | 1 | `certified_version_that_no_holder_delivers_is_rebuilt` |
| Execute an acknowledged number again | 5 | `acknowledged_request_does_not_execute_again` |
| Evict a session without raising the floor | 1 | `session_flood_evicts_only_the_flooder_and_its_sessions_never_execute_again` |
| Accept any key for a client | 1 | `client_is_added_revoked_and_given_a_new_key` |
| Vote for a block without checking its requests' signatures | 1 | `forged_or_malformed_request_is_never_ordered` |
| Demote with f reports | 1 | `f_false_reporters_demote_no_one_until_they_go_silent` |
| Skip the signature of an ordered report | 1 | the same |
| Let the pool's virtual time jump past a blocked lane | 1 | `overloaded_object_does_not_delay_other_objects` |
| Let receipt queries wait for a raised timeout | 1 | `timeouts_return_to_normal_after_heavy_loss` |

Three bugs passed every scenario at first.

- (a) The scheduler compares the digest a second time, so removing only the check in `acquisition` is harmless. The row is
  for removing both. The scenario now also lets the startup repair finish before it damages the object.
- (b) No scenario had such a vote. This one was added.
- (c) The shared `wrong_object` fault alternates between wrong and slow data, and nothing proved that a wrong chunk had
  arrived. The scenarios now use a liar that corrupts every chunk, and one asserts that the liar is suspected.

## Checkpoints, hedging and speculation

A model that had not written them planted 15 more bugs in the same way, and ran the scenarios and the unit tests of
`selex-protocol`. Eight failed those, and two more failed the random runs. Five passed, and now have a test.

| Bug | Found by |
|---|---|
| Call a checkpoint stable without its holders | `certificate_with_the_vote_of_a_replaced_key_is_adopted` |
| Claim a substitute's bucket before it is written | the same |
| Count a vote for another root | `three_colluding_maintainers_are_outvoted` |
| Claim the bucket of an abandoned job | only the random runs, all four tests |
| Vote before the history is synced | **nothing**; now `history_has_no_gap_after_a_power_loss_during_stalled_history_writes` |
| Certify with f receipts while a hedge runs | `running_hedge_does_not_complete_the_receipts_of_three_liars` |
| Ignore the hedge budget; never hedge (two bugs) | `hedges_stay_within_their_budget_and_substitutes_do_not` |
| Hedge behind a long queue | **nothing**; now `hedges_need_budget_and_a_short_queue` |
| Confirm a speculation with another block time | `leader_cannot_pad_its_blocks` |
| Confirm one with other inputs | `wrong_speculation_is_dropped_whether_it_has_finished_or_was_cancelled` |
| Confirm one with another logic version | **nothing**; now `speculation_is_dropped_if_any_field_of_the_final_task_differs` |
| Use a discarded speculation's outcome for its successor | two of the random runs' tests; now also `outcome_of_a_discarded_speculation_is_not_used_for_the_next_one` |
| Speculate on an unverified signature | **nothing**; now `proposed_request_with_a_forged_signature_is_not_executed` |
| Ignore the limit on wasted speculation | **nothing**; now `blocks_that_never_become_final_waste_two_percent_of_the_threads` |

Each new test fails with its bug and passes without. The random runs were not tried with the two bugs in limits. The history bug probably
passed because the simulated history store had the same short delays as the other stores, so its write had ended before a checkpoint was saved.

## Review of weakened tests

By a model that had written none of them.

| Test | As strict as before? | Now |
|---|---|---|
| Durability above 1,000 objects | No: once per checkpoint, and one voter | Every vote. After each step, every object that is new or lost a version, and all objects after a fault |
| Late receipts cause no escalation | No: the assertion was deleted when late workers began to get substitutes, and 60 reads caused 37 | Zero in the first 500 ms and at most one per late replica afterwards. A second test expects zero from 60 isolated late receipts |
| Late receipts under load | No: its last request avoided the crashed replica, and took 4 ms against a limit of 200 | The read and the lower bound of 80 ms are back. It takes 95 ms |
| Export, import and export | No: it ignored `retention_seconds`, and the other test would pass if the import used the default | Two rows get different retentions, which must survive within the table's rounding |
| Retries of 40,000 refused requests | Not in the first seconds. Release 0.2 sent 4,096 in 6 s, because its pacing postponed them all together, and 208,349 in 50 s. The present limit is 24,000 in 6 s, which is 200,000 in 50 s | Unchanged. The limit is exactly the documented budget, and the old one would need a fourfold smaller budget |

| Planted bug | Found by |
|---|---|
| Confirm a speculation without comparing the tasks | `speculation_on_a_block_that_never_becomes_final_has_no_effect`. The test that had this name passes, and is now named for what it checks |
| Claim a version without verifying the stored pages | the check of claims, in three `standby_` scenarios |
| No lower bound on a block's time | `lying_replica_cannot_backdate_a_block_into_an_outage` |
