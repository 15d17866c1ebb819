# Changed tests, and scenarios that depended on their seed

A changed fault test must be as strict as the one that it replaces. A model that wrote none of the changes compared the tests below with those of efa2f449.
It read each diff, and ran mutants only where the table says so.

## Changes between efa2f449 and 55f55bd2

| Test | Verdict | Now |
|---|---|---|
| `service_continues_with_a_failed_worker…` | **Weaker.** It waited for the repair between two failures that had been simultaneous. Workers of different replicas now [share buckets](workers-and-sites.md), so two failures exceed f = 1 | Two further tests fail both at once. With seven replicas the service continues, and with four no deposit is lost |
| `standby_gets_no_changes…` | **Weaker,** and it failed with 7 of 16 seeds. A page is sent from its first difference, so the two fetches are unrelated | Each fetch is bounded by the bytes from its write's offset to the end of the page |
| The benchmark's excuse for a read that is ordered twice | **Weaker** than the guarantee. It covered any read near the end of the history, whatever its reply | It covers only the benchmark's read-backs whose replies no session retains. No test forces such a repeat |
| `only_a_slow_and_large_copy_halves_the_limit` | **Weaker:** `> 16` for an exact limit | Exact again |
| `requests_that_time_out…` | As strict. A late reply now fails its call and is still checked, and the sum is exact | |
| The close-out in `test_checker.py` | As strict. The history has one more call, and no assertion changed | |
| `every_call_meets_a_timeout_of_5_s…` with 16 schedules | As strict. The correct behavior must hold in more runs | |
| `unacknowledged_replies_end…` | As strict. It asserts the position of the first refusal instead of a least count. It passes with 16 seeds | It no longer has overtaken requests |
| The watcher's tests, and the mock cluster's feed tests | As strict. The [barrier](feed-start-by-a-barrier.md) takes sequence number 1. The deleted tests were of the start by time, which is gone | |
| `any_lag_leaves_the_delays_within_their_limits` | Stricter. It has the same upper limit, and also the return to the lower one | |
| `faulty_peer.rs` | As strict. The same frames have the new encoding, and the assertions are unchanged | |
| The pinning test in `threads.rs` | It follows the changed layout, and names each core. It is no fault test | |
| The arrivals tests of eb88c3af | As strict. A poll no longer moves a session, by design. The move is still tested with a second subscriber | |
| `new_chain_beside_another_client…` | Its limit of 800 was set after measuring, but it detects the bug. Six seeds leave 201 to 510 requests waiting. With d1004475 reverted they leave 692 to 1,584, and five fail | |
| `refill_on_a_slow_link…` | The same ratio of a [corrected share](congested-refills.md) | |
| `canonical.rs` in `margin/service` | Weaker, as [documented](earlier-keys.md): a repeat of a key of release 0.3 may be unknown. It never applies twice | |
| `space_of_expired_trades…` | It now runs the compaction, which is the documented remedy, and compares the largest size instead of the last | |
| The other tests of `margin/service` | As strict. They follow new fields, and the identifier that a settlement now needs | |

## Changes after 55f55bd2

| Test | Verdict |
|---|---|
| `faulty_entry_replica_costs_only_a_short_delay` | It now allows `UnknownRequest`, with which a replica answers a [probe](silence-probes.md). Every other refusal still fails it, and its limits are unchanged |
| The growth of the hot table in `verification/run.py` | As strict. The table is imported nearly full, and must have more nodes at the end than at the start |
| `slow_query_is_distinguished_from_a_pause` | Deleted with the dashboard's own detector. The server's detector has an equivalent test, but the two seconds for reconnecting after a pause have none |
| The deadline of a call that is to be cancelled, in `verification/traffic.py` | Looser by up to 1 s for those calls, and correctly so: their requests never had the shorter timeout. That the [reported late trade](independent-check.md) was such a call is an inference |
| `entry_replica_ends_a_call_only_soon_after_refusals_by_a_weak_quorum` | It follows a changed rule: each further replica extends a limit once. It still shows that one replica can neither start a limit nor keep it |
| `keys_have_their_own_roles…` | Stricter |
| The simulation's timeouts | Renamed, with the same 30 s |

## Scenarios that depended on their seed

The counts are failing values of `SELEX_SIM_SEED`.

| Scenario | efa2f449 | 55f55bd2 | Cause | Now |
|---|---|---|---|---|
| `results_continue_while_links_of_1_mbit…` | 0 of 30 | 3 of 30 | The client, see below | Fixed: 0 of 30 |
| `stall_below_the_capacity…` | 0 of 60 | 12 of 60 | With entry replicas, old requests reach a resumed replica behind newer ones | 3 of 120, since [probes](silence-probes.md). The rest is [entry-2](bugs/entry-2-refusal-after-a-stall.md) |
| `status_reports_the_share…` | absent | 4 of 40 | The set-up. Random writes of the shared object take 40 ms each, so two in a row make calls late or refused. The status was right | Those writes are periodic: 0 of 40 |
| `entry_replica_cannot_make_others_repeat_a_reply` | absent | 8 of 40 | The set-up. A key's first request can overtake its subscription. The client then polls after 15 ms, and seven replicas reply instead of four | The key is used once before: 0 of 40 |
| `writes_that_get_no_child…` | 4 of 16 | 2 of 16 | The set-up. The entries' digests decide whether the node overflows | It takes the first of eight seeds with which it does: 0 of 16 |
| `backlog_on_a_lost_object…`, an expected failure | 1 of 16 | 4 of 16 | The set-up. The 21st write that was sent could be answered after all that precede the listing | The replica fails at the first answer: 0 of 40 |
| `load_is_accepted_after_the_link_delay_rises` | | 0 of 30 | Its seed was fixed. No failure was reproduced | It follows the variable |

Three further scenarios in `entry_replicas.rs` have a fixed seed, and are unchanged. With 30 other starts of their search for a seed, of which several lead to the same one, they failed as follows, before and after the probes.
No answer was wrong, and none of this was traced.

| Scenario | Before | After | Failures |
|---|---|---|---|
| `request_passes_f_censoring_entry_replicas_in_a_row` | 11 | 20 | A call takes 302 to 311 ms instead of under 250, or the request is ordered although its entry replicas withhold their batches |
| `client_keeps_its_entry_replica_while_the_whole_cluster_is_slow` | 11 | 11 | Mostly the set-up's calls are faster than it expects. With the probes, one seed changes its entry replica |
| `proposals_omit_forwarded_requests…` | 3 | 7 | One more proposal than the limit waits for a fetch |

### The order of a limited flow's calls

The client had two queues. That for refusals was FIFO, and that for the link sent calls with under 3 s left last. After [their merger](one-client.md), the second rule applied to both.
On an overloaded link, calls with a timeout of 5 s were then skipped for seconds in a row, although results continued. Each row changes one thing, with seeds 1 to 8:

| Variant | Most calls that failed in a row | Mean of accepted calls |
|---|---|---|
| Unchanged | 2,169 to 3,112 | 3,681 |
| No entry replicas | 2,138 to 3,256 | 3,776 |
| No urgent requests | unchanged | unchanged |
| The base round trip never rises | 2,285 to 3,112 | 3,651 |
| Every queue by its calls' deadlines | 1,513 to 2,574 | 3,656 |
| A limited flow's calls by their deadlines, down to 2 s | 1,513 to 2,574 | 3,606 |

The last one passed with 30 seeds, but narrowly: the worst had 2,987 against the limit of 3,000. It also let a short call pass earlier ones with longer timeouts, which
`queued_calls_are_sent_or_ended_although_no_request_is_answered` forbids. So of the first call with 2 s left and the first with 3 s, the one that arrived earlier is sent. With equal timeouts that is the same.

## The reviewer's own changes, and three scenarios with a fixed seed

A second model reviewer read 31973ad6 and 4ef10854, and found them as strict as before. `status_reports…` has a changed workload, with evenly spaced shared writes.

Three scenarios of `entry_replicas.rs` were run with 21 other seeds. Every request was accepted wherever the set-up held.

| Scenario | Failures | Cause |
|---|---|---|
| `request_passes_f_censoring…` | 11 | In nine, the request was accepted before three replicas could censor it. In two, it took 302 and 311 ms, against a limit of 250 |
| `client_keeps_its_entry…` | 6 | In four, the slow cluster was not slow enough for the set-up's assertion. In two, the client changed its entry replica |
| `proposals_omit…` | 2 | One more proposal than the limit waited for a fetch |

With relayed replies, and 20 other starts of the search for a seed, they failed 7, 1 and 1 times. The tests are unchanged.

- `request_passes_f_censoring…` failed only in its set-up. In five of the seven, an entry replica that withholds its batches proposed the request itself, as the leader. If those replicas also censor as leaders, those five pass.
  But that is another scenario, since a call then waits for their terms: of 31 seeds, two took 264 and 685 ms. The other two set-up failures were not traced.
- `client_keeps_its_entry…` changed its entry replica once, with no poll and no further submission. By reading, a late echo from the rise of the delay does that, which costs no message.
- `proposals_omit…` had two view timeouts while every block waited for the voter that lacks the batches.

## A client test that lost markers

`backlog_far_beyond_the_reply_quota…` failed in 11 of 120 runs after the probes. Its loop dropped the markers that answers and refusals had caused, so the link stayed full until a later marker: that of a poll after 250 ms before, and the periodic one after 1 s now.
A connection loses none, so the loop now echoes them, and the limit of 10 s is unchanged. In 400 runs each, the backlog then drained in a median of 2.8 s with both clients, and in at most 7.1 s before the probes and 5.8 s after.

A second model found that change as strict: the workload and the limit are the same, and with the reply credit disabled, 857 of the 1,000 requests stay open.

## Changes after 79a2c242

A model reviewer that wrote none of these changes read the diff of each existing test, helper and model. It ran something only where a row has a result.
No test was newly ignored or skipped, and the simulator's oracle is unchanged.

| Test | Verdict | Now |
|---|---|---|
| The simulator's random runs | **Weaker, with a changed workload.** All ran under revision 5, although an upgraded cluster has revision 4. Even seeds also abandon blocks, which changed two pinned regression seeds | 30 seeds and all six pinned ones also run under revision 4, without abandoned blocks |
| Nine simulations of an archiver | **Weaker.** They moved to revision 4, so the clients' shares and wipes with a full history had no test with a named archiver | Three further tests under revision 5 |
| `delay_stays_near_the_target…` | **Weaker.** Its round trip fell from 50 to 2 ms. At 50 ms, the longest wait is 42 ms, or four times the target, where the old model allowed 1.25 times. That is a [cost of the design](bugs/limits-1-K69-refill-across-sites.md) | A further test at 50 ms bounds the wait by one round trip |
| `first_short_call_of_an_idle_client_succeeds` | **Changed timing,** after it failed: 200 ms at 80 ms, instead of 100 at 40. The old test was wrong: it fails with 17 of 20 seeds in 0.5, and 19 now. The new one passes with all 20, and fails with all 20 if the refresh interval ignores the latest round trip | Kept |
| `former_versions_are_deleted_only_after…` | Changed retention and load, since versions now stay for the retention. The assertions are the same | Kept |
| Two tests of a release for space | They asserted the bug. Their replacements also check a restart and the size limit | Kept |
| The margin fixture's revision 5 | As strict for revision 5. Every earlier test also passed once under revision 4, but CI runs that side only at the gates | Kept |
| verification/upgrade.py | **Changed workload.** It activates revision 5 before the wipes, since the model has only those rules. So the checked traffic with wipes no longer runs under revision 4 | Not restored: that needs a second model |
| verification's model, checker and generator | As strict, with the new refusals. Two further choices shift each seed's operations | Kept |
| `backup_fills_a_link_with_a_round_trip_of_two_seconds` | As strict. The timeout is the same, and the delay begins exactly at the first fetch, where polling began it soon after | Kept |
| The refusal of a mount point | Deleted with that refusal. Its replacement requires success | Kept |
| `column_is_descriptive_only_if…` | **Weaker.** Its two rows had different instruments for every column, although only one that describes the instrument must agree | The other columns have one instrument again |
| Eight process tests with an unattached archiver | The assertions are the same. Their archive orders no acknowledgements, so they do not cover those | Kept |
| Inputs with `confirm`, larger risk arrays, a further `--discard`, a key with the sender's role | As strict. Each follows a new check | Kept |
| `signature_covers_each_byte…`, the search for comparisons of revisions, owners.rs, the admission fixture | As strict or stricter. No client signs revision 5 | Kept |
| `option_chain_with_skewed_scenarios…` | **Weaker,** with the [check itself](checking-risk-arrays.md). An option with an array of zeros now counts as worthless at a price of 400, so the test expects the refusal at 600 | Kept |
| The status command's two tests, the dashboard's events, the stored-data scripts, Python's harness | Moved or extended, with the same assertions. The events at the first sample are now skipped | Kept |
| The expected failures of clients2-4, clients2-6 and clients2-8 | Their fixes removed `should_panic`, and left the assertions | Kept |

That review ends at 3278c338.

## Changes after ac2672d3

A model reviewer that wrote none of these changes read the diff of each existing test, oracle and workload. It ran something only where a row has a result. No test was newly ignored.

| Test | Verdict |
|---|---|
| The simulator's default options | **Weaker, with a changed workload.** The scenarios now have relayed replies, although up to 32 clients get direct ones. Two in seven random seeds and a few scenarios keep those. So `withheld_replies_are_replaced_by_polling` needed no poll unless the entry replica was a withholder. It now asks for direct replies |
| The two tests `request_that_hangs_is_aborted_although…` | **Weaker, without an edit.** They showed that a replica can still vote "unanswered" after a crash. With 5ea7d706, the other quorum aborted their hang as a deadlock. Its [revert](bugs/K17-hang-while-a-replica-is-down.md) has made them as strict again |
| benchmarks/test.sh | **Weaker.** The sharded check moved from a run with a liar and two generators to one without faults and with one generator. It covers all earlier runs' replies too, and now also directly follows the run with the liar |
| `growing_queue_causes_few_polls` | **Weaker.** The fix of relay-2 raised its bound from 30 to 45 polls, and does not record that cost. It still fails with the 77 polls from before its own fix |
| `overload_keeps_the_rate_and_fetches_no_more_bytes…` | **Weaker.** Its bound went from 0.8 times the normal load's bytes to that figure itself, or 40 KB. One run had 49 and 33 KB, so the old bound was 39 KB. It still fails with the 43 KB that it guards against |
| `request_that_all_replicas_refuse_is_retried…` | Slightly weaker: up to 19 attempts instead of 18, in the fix of relay-2, with no recorded reason |
| `three_colluding_maintainers_are_outvoted`, `receipts_sent_to_only_some_replicas…` | As strict. They ask for direct replies, which they had before, and have the same assertions |
| `entry_replica_cannot_make_others_repeat_a_reply` | As strict. It names the senders instead of counting them |
| The simulator's record of relayed replies | As strict. The oracle checks their answers, and every receipt as before. The list of senders includes unverified authenticators, but only the real client accepts a result |
| The oracle's `record_lost_object` | Justified. It permits the loss of an object that an unstable request computed from a lost one, as it did for later requests. A certified outcome must still stay |
| The client's tests of a retry after 500 ms, and of a poll after a mismatch | As exact, for slower behavior that the manual now states: the first retry was after 100 ms, and that poll was at once |
| The client's tests of refusals and of the clock | As strict. The refusals follow the entry replicas, and the clock's test has a further assertion |
| `administrator_aborts_a_hang_while_one_replica_is_down` | As strict. It used an endless sleep with 5ea7d706, and has its deadlock again since the revert |
| `certified_checkpoint_keeps_its_outcomes…` | Stricter. It lost `should_panic`, runs under two revisions and checks the other objects |
| `long_backlog_drains_steadily_while_one_replica…` | Justified. This expected failure now tries six seeds, so a fix must pass more. The passing variant keeps its seed |
| `every_fault_kind_is_injected_and_survived` | As strict for each kind: the duration has the same formula for 14 kinds. With 40 firms it has relayed replies, and so no longer covers direct ones, which is intended |
| The seed of workloads/soak.toml | Justified. Two further kinds of fault change the draws, and the unchanged test of a long uptime selects the seed |
| The random runs' faults | Stricter: three further behaviors. The pinned seeds have other schedules |
| The hedging tests | Unchanged. `hedges.rs` only adds tests |
| `one_peer_cannot_occupy_the_disk`, `overload_of_the_disks…` | Stricter. The first counts refusals apart, and the second bounds the bytes |
| `busy_workers_do_not_count_as_lacking_an_object` | Stricter about a false loss. It no longer shows that the backup succeeds once the overload ends |
| The tests of subscribers, receipts and rebuilds | Moved or adapted to new fields, with the same assertions |

That review ends at c115d80f.

Two of the raised bounds were new on the day of that change, and had failed by chance:

| Test | Bound | Measured |
|---|---|---|
| `growing_queue_causes_few_polls` | 45 polls | 25 to 35 with the random jitter, and 77 without its fix |
| `request_that_all_replicas_refuse_is_retried_at_one_after_another` | 19 attempts | The random jitter gave 19 in 9 of 150 runs |

`shared_writes_run_first_and_then_the_oldest` expects three queued tasks instead of two, since a thread now gets 12 ms of work.

## Changes after c115d80f

A model reviewer that wrote none of these changes read the diff of each existing test and workload. It ran nothing, so the figures are the authors'.

| Test | Verdict |
|---|---|
| `idle_threads_shorten_the_wait_for_slow_machines`, and the two other tests of its model | **Weaker, with a changed workload.** The limits are the same, but replies are now direct, as on the machines that the model describes. [Relayed ones are slower there](hedging-with-idle-capacity.md#left): a p99 of up to 283 ms instead of 167 ms. So these tests no longer cover the reply path of more than 32 clients, and need a variant with relayed replies |
| `distant_replica_delays_calls_only_after_the_loss_of_a_site` | Justified, and stricter overall, but **weaker in one respect.** It required fewer than 50 open calls at its last instant, and failed with 50. Eight other seeds had 11 to 36, and 9 to 30 with older code. That bound allowed 49 calls that never end, and any number of failures. Now every call after the loss must be accepted within 1 s, and their p99 of 150 ms includes the open ones. But that permits about 60 open calls at the end, and the review found no recorded cause for the 50 |
| The three process tests of deadlocks | **Deleted** with the [reverted feature](bugs/K17-hang-while-a-replica-is-down.md), which is justified. Two expected failures in the simulator cover K17. No test then guarded against losses-1, the reason for the revert |
| `stall_below_the_capacity_causes_no_refusal_with_any_seed` | Justified. A fix must pass the same 300 seeds with 1.5 s, and now with 1.3 s too. Until then it stops at 1.3 s, so it no longer shows the refusal at 1.5 s. The passing variant is unchanged |
| `shared_writes_run_first_and_then_the_oldest` | As strict. Three tasks of 4 ms are exactly 12 ms, and the expected order is the same. A new test checks four other costs |
| `first_call_with_a_timeout_of_50_ms_succeeds` | Stricter. It lost `should_panic`, and has the same body. The new expected failure beside it shows another case, a regression since release 0.5 |
| `hedge_percent_falls_with_utilization…` | As strict, for the new limits of 75% and 20 ms. It also checks the wait for inputs |
| `withheld_replies_are_replaced_by_polling`, benchmarks/test.sh, `administrator_aborts_a_hang…` | Stricter or as strict. They have their direct replies, the check of the run with a liar, and the deadlock again |

That review ends at f533fc9d.

`sleeping_executions_are_checked_and_reported_and_need_fault_injection` now uses shared connections, with its assertions unchanged. It requires the first reply to precede the last, and its 38 clients got one relayed reply each.
A model reviewer that did not write the change read it, and found it as strict: the test is about sleeping executions, and no limit changed. It no longer covers the report's reply times with relayed replies.

`growing_queue_causes_few_polls` was changed to allow 60 polls, since one of 80 runs had 47; the code before its fix had 77. The same reviewer found that **weaker**, and still random.
The tracker's tests [now have a seed](bugs/polls-1-overtaken-request-stops-polling.md), and the limit is 45 again. 200 seeds have 25 to 39 polls.

Two scenarios forced an abort while a replica was down: `hang_while_a_replica_is_down…` and `aborted_request_stays_aborted…`. Under revision 5 they now also order that replica's exclusion, as the command does since K41's fix.

## Changes after 7589a74f

A model reviewer that wrote none of these changes read the diff of each existing test and of the simulator. It ran no mutant.

| Test | Verdict |
|---|---|
| `hang_while_a_replica_is_down…`, `aborted_request_stays_aborted…` | Justified by K41's rule. The first is stricter: it keeps the old case under revision 4, and requires that the forced abort alone ends nothing |
| The simulator's proofs of reply addresses | **A weaker fault model,** which is justified for their order and their duplicates, since a connection has neither. But a proof is now never lost either, so no random run needs the client to repeat one |
| The simulator's count of client messages | As strict. It omits only a twin's, and no scenario that counts them has one |
| The simulator's watchdogs | They follow the changed rule, with the real `list_timeouts`. The two scenarios of simultaneous hangs have the same limits and seeds |
| The random runs | Stricter. They also compare the [work per request](cost-after-recovery.md), though not the replies |
| The simulator's clients declare `max_reply_bytes` | Justified, as the gateway and Python do so. The two scenarios of large reads keep their limits, and one also forbids failures. They no longer cover a Rust client that declares nothing |
| `lost_outcome_keeps_its_digests…` | Stricter. It passes with three more cases, and revision 4 keeps the expected failure |
| The test of a pending index node in `prediction.rs` | Replaced for the changed rule. The new one executes early only with a cached node and known writers |
| The tracker's tests | As strict, and the limit on polls is 45 again. They now see one jitter per seed |
| `array_of_an_expired_instrument…` | Justified. From revision 5 on such a name cannot be listed again, and before it every such row needs confirmation |
| Three tests of removals, which now upload arrays without the expired row | Justified by that rule, with the same assertions. `name_is_listed_again…` covers the row that stays |
| `former_version_that_an_archiver_needs…` | As strict. The archiver attaches first, since a later position is now refused |
| `firm_closes_a_part…`, `archive_that_is_resumed…`, `new_worker_executes_no_keyed…`, `first_call_of_a_busy_client…100_ms`, `block_level_clone_on_another_host…` | Stricter or as strict. The first four lost `should_panic` |
| `wrong_receipt_count` in benchmarks/test.sh | Justified. The assertion shows that the fault was injected, and every reply is still checked. It no longer shows that a client got a wrong answer |
| `client_prefers_the_replica_of_its_own_site`, an expected failure | Replaced by `relaying_adds_no_delay_between_sites`, which is justified: it checks the latency that the bug caused. It has four sites instead of two, skips the first 20 calls, and allows a remote entry replica |
| `distrusted_replicas_cost_no_polls…`, the helper of `large_replies.rs` | As strict. The first lost `should_panic` |

That review ends at 23d53031. The reviewer relaxed two properties of [fuzz targets](fuzzing.md), which a second model has since reviewed there.

A model tester of the clients found the change of `stored_version_with_another_digest_is_reported_and_fetched` in 5a8c91de justified by its rule. It is as strict for stable versions, and does not cover the exemption of `Digest::LOST`.

## Seeds before release 0.6

A model developer traced the scenarios that still depended on their seed. Those of `entry_replicas.rs` ran with 30 other starts of their search for a seed.

| Scenario | Failures | Cause | Now |
|---|---|---|---|
| `request_passes_f_censoring…` | 10 of 30 | The set-up: the request was accepted before the third censor. A censor can propose it as the leader, and so can a probed replica, to which the client sends it too. In 16 of the other 20, the third censor was chosen within 2 ms of the second. The traced one was [entry-3](bugs/entry-3-marker-of-a-new-connection.md), so the request was never sent to it. No call took over 216 ms | **Changed.** The client first asks for the time, and the test takes the first seed from `SELEX_SIM_SEED` on with which three replicas censor. The calls and the limit of 250 ms are the same: 0 of 60 |
| `client_keeps_its_entry…` | 2 of 30 | The product, in both: entry-3. The trial fix left 0 of 60. A set-up that avoids entry-3 left 2 of 60, in which a polled replica's reply came first once more in the second round of calls. That is a [documented rule](../docs/admission.md#relayed-replies) | Unchanged, with its fixed seed. Allowing a second round would be weaker |
| `proposals_omit…` | 1 of 30 | Two view timeouts. The replica that lacks the batches was the leader when the withholding began, and had nothing to propose until the client's fallback, about 100 ms later. The first timeout preceded every fetch. The scenario has two faults with f = 1 | Unchanged, with its fixed seed. Its count of fetches is weak evidence: 2 or 3 without withholding, and 2 to 5 with it |
| `throttled_backlog_keeps_its_rate_while…` | 4 of 40 | The product: [K18](bugs/K18-client-at-its-reply-quota.md#the-reply-credit-with-other-seeds) | The same body, and an expected failure with further seeds |
| `results_continue_while_links_of_1_mbit…` | 0 of 20 | 1,723 to 2,659 calls in a row fail, against the limit of 3,000 | Unchanged |
| `writes_that_get_no_child…` | 0 of 30 | Its search for a seed skips only runs without a retry, in which no node overflowed | Unchanged |
| `drained_coordinator_gets_no…` | 0 of 30 | It has included seed 4 since 294405e7, and passes with it | Unchanged |

The tests in selex-store's `device.rs` passed without running if they could not mount a loop device. They now fail in that case and are marked `#[ignore]`, and `.ci/run` runs them if a trial mount succeeds.
Tests in `containers.rs` and `output_files.rs` of margin/cli still return early without root or namespaces. `.ci/run` has root.

`stored_outputs_of_a_replaced_outcome…`, `old_stable_checkpoints_cause_no_further_installs` and the two scenarios of simultaneous hangs now share their set-ups with expected failures. Their assertions, limits and seeds are the same.

Three weaker tests from above have no seed, and are unchanged: `canonical.rs` follows a documented limit, no test forces a read-back to be ordered twice, and none covers the dashboard's two seconds for reconnecting.

A second model read the later changes.

| Change | Verdict |
|---|---|
| `request_passes_f_censoring…` | As strict: its limit is unchanged, and it skips only seeds whose request is accepted before the third censor |
| `large_reads_with_a_short_timeout…`, `distrusted_replicas_cost_no_polls…` | The first is stricter, and the second has the same seeds and limit |
| The recorder's rejected fills ([check2-1](bugs/check2-1-rejected-fill-on-the-command-line.md)) | As strict: the repeat must have the same message, and the model must reject it |
| The activation in `upgrade.py` ([check2-2](bugs/check2-2-activation-before-the-workers-report.md)) | It repeats only one documented refusal |
