//! Open bugs. Each test asserts the correct behavior, and expects that assertion to fail.

use selex_sim::{AgreementKind, Damage, Hardware, Operation};
use selex_types::{AccessMode, AdminCommand, Block, BlockPayload, Failure};

use crate::aborts::{hang_request_without, start_cluster_after_checkpoint};
use crate::slow_ordering::{
    assert_results_continue_on_overloaded_links, count_errors, delay_log_writes, send_calls,
    start_cluster_with_short_attempts,
};
use crate::stalls::{assert_hangs_are_aborted_within, expire_watchdogs, set_stalling};
use crate::*;

/// See journal/bugs/leads-5-new-request-after-start.md.
#[test]
#[should_panic(expected = "the intact object gives Err(ObjectLost")]
fn request_for_a_lost_object_loses_nothing_else_across_an_immediate_power_loss() {
    let (mut cluster, intact) = (start_cluster_after_checkpoint(10_000), ObjectId(8));
    cluster.lose_object(OBJECT);
    cluster.submit_operation(CLIENT, Operation::new(AccessMode::Write, [intact, OBJECT]));
    // The seed decides how long the ordering takes.
    let has_request =
        |block: &Block| !BlockPayload::decode(&block.payload).unwrap().requests.is_empty();
    while !cluster.get_final_blocks().iter().any(has_request) {
        cluster.run_for(MILLISECOND / 10);
    }
    cut_power(&mut cluster);
    cluster.wait_for_checkpoint();
    let result = cluster.call_operation(CLIENT, Operation::write(intact));
    assert!(result.is_ok(), "the intact object gives {result:?}");
}

/// See journal/bugs/K40-loss-while-a-replica-is-down.md.
#[test]
#[should_panic(expected = "with 1 down, the intact object gives Err(")]
fn request_for_a_lost_object_loses_nothing_else_if_it_is_ordered_while_a_replica_is_down() {
    for down_count in [0, 1] {
        let (mut cluster, intact) = (start_cluster_after_checkpoint(1000), ObjectId(8));
        let absent = get_ranked(&cluster, 4 - down_count..4);
        cluster.lose_object(OBJECT);
        crash_replicas(&mut cluster, absent, DataLoss::None);
        let transfer = Operation::new(AccessMode::Write, [intact, OBJECT]);
        let request = cluster.submit_operation(CLIENT, transfer);
        cluster.run_for(5 * SECOND);
        absent.iter().for_each(|replica| cluster.resume_replica(replica));
        cluster.wait_for_answer(request);
        let result = cluster.call_operation(CLIENT, Operation::write(intact));
        assert!(result.is_ok(), "with {down_count} down, the intact object gives {result:?}");
    }
}

/// See journal/bugs/K17-hang-while-a-replica-is-down.md.
#[test]
#[should_panic(expected = "the blocked request has no outcome")]
fn blocked_request_is_aborted_while_a_replica_is_down() {
    let mut cluster = start_cluster(1);
    let (absent, running) = (cluster.rank_replicas(OBJECT)[0], get_ranked(&cluster, 1..4));
    let request = hang_request_without(&mut cluster, absent);
    expire_watchdogs(&mut cluster, running);
    cluster.run_for(120 * SECOND);
    let submission = cluster.get_submission(request);
    assert!(submission.get_answer().is_some(), "the blocked request has no outcome");
    assert_eq!(*submission.get_result(), Err(Failure::Aborted));
}

/// With a whole core each, they take 66 s.
/// See journal/bugs/record9-2-endless-loops-erase-each-others-evidence.md.
#[test]
#[should_panic(expected = "were aborted in batches of 4")]
fn four_endless_loops_with_a_fifth_of_a_core_each_are_aborted_within_2_minutes() {
    let mut cluster = start_cluster(1);
    cluster.get_replicas().iter().for_each(|replica| cluster.set_stalled_cpu_percent(replica, 20));
    cluster.crash_replica(ReplicaId(3), DataLoss::None);
    assert_hangs_are_aborted_within(cluster, 4, 4, 120 * SECOND);
}

/// One deadlock takes 40 s.
fn assert_deadlocks_are_aborted_within_2_minutes(options: Options, request_count: u32) {
    // Some schedules are faster.
    for seed in 1..=6 {
        let cluster = Cluster::start(Options { seed, ..options.clone() });
        assert_hangs_are_aborted_within(
            cluster,
            request_count,
            request_count as usize,
            120 * SECOND,
        );
    }
}

/// See journal/bugs/record9-3-deadlocks-on-separate-workers.md.
#[test]
#[should_panic(expected = "were aborted in batches of 12")]
fn twelve_deadlocks_on_three_workers_are_aborted_within_2_minutes() {
    let options = Options { worker_count: 3, thread_count: 12, ..Options::new(1) };
    assert_deadlocks_are_aborted_within_2_minutes(options, 12);
}

/// See journal/bugs/fixes9-4-more-deadlocks-than-threads.md.
#[test]
#[should_panic(expected = "were aborted in batches of 8")]
fn eight_deadlocks_on_six_threads_are_aborted_within_2_minutes() {
    let options = Options { worker_count: 2, thread_count: 3, ..Options::new(1) };
    assert_deadlocks_are_aborted_within_2_minutes(options, 8);
}

/// See journal/bugs/record10-3-wrong-bytes-after-a-loss.md.
#[test]
#[should_panic(expected = "wrong_bytes")]
fn no_replica_is_blamed_for_the_outputs_of_a_replaced_outcome_while_one_has_wire_version_6() {
    for old_replica in ReplicaSet::all(4).iter().map(ReplicaSet::single) {
        let (cluster, _) =
            crate::lost_outcomes::replace_outcomes_of_stored_outputs(1, false, old_replica);
        for replica in cluster.get_replicas().iter() {
            assert_eq!(cluster.get_status(replica).peer_errors, []);
        }
    }
}

/// See journal/bugs/scale-2-scale-3-restart-and-second-demotion.md.
#[test]
#[should_panic(expected = "2 checkpoints were installed")]
fn replica_that_restarts_while_checkpoints_are_late_installs_only_one() {
    let install_count = crate::catch_up::count_installs_with_late_checkpoints();
    assert!(install_count == 1, "{install_count} checkpoints were installed");
}

/// See journal/bugs/entry-3-marker-of-a-new-connection.md.
#[test]
#[should_panic(expected = "the correct entry replica was replaced")]
fn client_keeps_its_correct_entry_replica_after_it_has_connected() {
    // An entry replica stays if its echo is among the first f + 1.
    for seed in 1..=10 {
        let mut cluster = Cluster::start(Options { seed, ..Options::new(3) });
        cluster.run_for(SECOND / 4);
        let entry = cluster.get_entry_replica().unwrap();
        cluster.run_for(10 * SECOND);
        assert!(
            cluster.get_entry_replica() == Some(entry),
            "the correct entry replica was replaced"
        );
    }
}

/// See journal/bugs/record10-1-memory-kill-needs-a-forced-abort.md.
#[test]
#[should_panic(expected = "the killing request has no outcome")]
fn request_that_gets_each_process_killed_at_once_is_aborted() {
    let mut cluster = start_cluster_after_checkpoint(1000);
    let replicas = cluster.get_replicas();
    set_stalling(&mut cluster, replicas, true);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.run_with_kills(120 * SECOND);
    let submission = cluster.get_submission(request);
    assert!(submission.get_answer().is_some(), "the killing request has no outcome");
    assert_eq!(*submission.get_result(), Err(Failure::Aborted));
}

/// See journal/bugs/disks-2-unreadable-copy-declared-lost.md.
#[test]
#[should_panic(expected = "no checkpoint covers the request")]
fn checkpoints_continue_while_the_last_copy_of_an_object_is_on_a_bad_sector() {
    let mut cluster = start_cluster_after_checkpoint(1000);
    cluster.lose_object(OBJECT);
    cluster.damage_object(cluster.rank_replicas(OBJECT)[0], OBJECT, Damage::BadSector);
    cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.get_status(ReplicaId(0)).applied_sequence.0, 1);
    let sequence = cluster.get_stable_snapshot().position().sequence;
    assert_eq!(sequence.0, 1, "no checkpoint covers the request");
}

/// See journal/bugs/delays-2-late-effect-of-abandoned-calls.md.
#[test]
#[should_panic(expected = "the call of a connecting client failed")]
fn call_of_a_connecting_client_on_slow_links_meets_the_default_timeout() {
    let hardware = Hardware { one_way_delay: 800 * MILLISECOND, ..Hardware::UNLIMITED };
    let mut cluster = start_cluster_with_short_attempts(hardware);
    cluster.run_for(40 * SECOND);
    let count_failures =
        |cluster: &mut Cluster| count_errors(send_calls(cluster, 1, SECOND, 10 * SECOND).0);
    assert_eq!(count_failures(&mut cluster), 0);
    // The handshake takes two round trips.
    cluster.restart_client_tracker(4 * 800 * MILLISECOND);
    assert!(count_failures(&mut cluster) == 0, "the call of a connecting client failed");
}

/// See journal/bugs/drain-1-lost-objects-after-a-longer-round-trip.md.
#[test]
#[should_panic(expected = "calls on lost objects timed out")]
fn thirty_calls_per_second_on_lost_objects_are_answered_on_long_links() {
    let timeout_count = crate::long_links::count_timeouts_on_lost_objects(400 * MILLISECOND, 30);
    assert!(timeout_count == 0, "{timeout_count} of 300 calls on lost objects timed out");
}

/// See journal/bugs/ordering-7-slow-log.md.
#[test]
#[should_panic(expected = "every call succeeded, but the status was Some(Outage(NotOrdering))")]
fn blocks_are_at_most_5_s_apart_while_every_log_write_takes_1500_ms() {
    let mut cluster = start_cluster_with_short_attempts(Hardware::UNLIMITED);
    delay_log_writes(&mut cluster, 1500 * MILLISECOND);
    let (calls, outage) = send_calls(&mut cluster, 100, SECOND, 90 * SECOND);
    assert_eq!(count_errors(calls), 0);
    assert!(outage.is_none(), "every call succeeded, but the status was {outage:?}");
}

/// See journal/bugs/liars-2-byte-window-with-slow-logs.md.
#[test]
#[should_panic(expected = "of 6000 calls failed")]
fn every_call_meets_a_timeout_of_5_s_while_every_log_write_takes_400_ms() {
    // Some schedules lose no call.
    for idle_s in 0..16 {
        let mut cluster = start_cluster_with_short_attempts(Hardware::UNLIMITED);
        delay_log_writes(&mut cluster, 400 * MILLISECOND);
        cluster.run_for(idle_s * SECOND);
        let failure_count =
            count_errors(send_calls(&mut cluster, 6000, SECOND / 400, 5 * SECOND).0);
        assert!(failure_count == 0, "{failure_count} of 6000 calls failed");
    }
}

/// See journal/bugs/liars-2-byte-window-with-slow-logs.md.
#[test]
#[should_panic(expected = "calls in a row failed")]
fn results_continue_while_logs_are_slow_and_links_are_overloaded() {
    assert_results_continue_on_overloaded_links(400 * MILLISECOND);
}

/// See journal/bugs/window-1-throttled-long-links.md.
#[test]
#[should_panic(expected = "no result for")]
fn backlog_drains_without_a_halt_while_logs_are_slow_and_links_are_overloaded() {
    for seed in 1..=3 {
        let hardware = Hardware { link_bytes_per_second: 125_000, ..Hardware::UNLIMITED };
        let agreement = AgreementKind::Simplex;
        let options = Options { seed, agreement, hardware, object_count: 1000, ..Options::new(1) };
        let mut cluster = Cluster::start(options);
        cluster.run_for(3 * SECOND);
        cluster.shorten_attempts(CLIENT);
        delay_log_writes(&mut cluster, 400 * MILLISECOND);
        // The links carry about 100 calls per second.
        let (calls, _) = send_calls(&mut cluster, 6000, SECOND / 400, 90 * SECOND);
        let mut times: Vec<_> =
            calls.iter().filter_map(|call| Some(call.accepted.as_ref()?.1)).collect();
        times.sort_unstable();
        let gap = times.windows(2).map(|pair| pair[1].duration_since(pair[0])).max().unwrap();
        assert_eq!(times.len(), calls.len());
        assert!(gap < 5 * SECOND, "no result for {gap:?} with seed {seed}");
    }
}

/// See journal/bugs/window-1-throttled-long-links.md.
#[test]
#[should_panic(expected = "calls failed after the rise")]
fn calls_succeed_in_the_first_10_s_after_the_link_delay_rises_to_600_ms() {
    let mut cluster = crate::long_links::start_loaded_cluster(1, MILLISECOND);
    cluster.set_one_way_delay(600 * MILLISECOND);
    let failure_count = count_errors(send_calls(&mut cluster, 4000, SECOND / 400, 10 * SECOND).0);
    assert!(failure_count == 0, "{failure_count} of 4000 calls failed after the rise");
}

/// `load_is_accepted_after_the_round_trip_rises_by_a_second`, with pauses that model waits for a core.
/// See journal/bugs/window-1-throttled-long-links.md.
#[test]
#[should_panic(expected = "calls failed on a shared core")]
fn load_is_accepted_after_the_link_delay_rises_while_one_replica_runs_at_a_time() {
    let mut cluster = crate::long_links::start_loaded_cluster(1, MILLISECOND);
    cluster.set_one_way_delay(500 * MILLISECOND);
    let replicas: Vec<_> = cluster.get_replicas().iter().collect();
    replicas.iter().for_each(|&replica| cluster.pause_replica(replica));
    // Omits the calls of the first 5 s.
    let first_index = cluster.get_submissions().len() + 2000;
    for &replica in replicas.iter().cycle().take(200) {
        cluster.resume_replica(replica);
        crate::slow_ordering::start_calls(&mut cluster, 40, SECOND / 400, 10 * SECOND);
        cluster.pause_replica(replica);
    }
    replicas.iter().for_each(|&replica| cluster.resume_replica(replica));
    cluster.run_for(10 * SECOND);
    let failure_count = count_errors(&cluster.get_submissions()[first_index..]);
    assert!(failure_count <= 300, "{failure_count} of 6000 calls failed on a shared core");
}

/// See journal/bugs/window-1-throttled-long-links.md.
#[test]
#[should_panic(expected = "calls failed with a constant delay")]
fn load_meets_the_default_timeout_with_600_ms_of_delay_on_all_links() {
    let mut cluster = crate::long_links::start_loaded_cluster(1, 600 * MILLISECOND);
    let failure_count = count_errors(send_calls(&mut cluster, 8000, SECOND / 400, 10 * SECOND).0);
    assert!(failure_count == 0, "{failure_count} of 8000 calls failed with a constant delay");
}

/// See journal/bugs/copies-1-burst-on-long-links.md.
#[test]
#[should_panic(expected = "of 500 calls with a fetched input failed")]
fn first_burst_of_fetches_meets_the_default_timeout_on_long_links() {
    let hardware = Hardware { one_way_delay: 800 * MILLISECOND, ..Hardware::UNLIMITED };
    let options = Options { hardware, object_count: 1000, max_standby_count: 0, ..Options::new(1) };
    let mut cluster = Cluster::start(Options { agreement: AgreementKind::Simplex, ..options });
    cluster.run_for(50 * SECOND);
    send_calls(&mut cluster, 10, SECOND, 10 * SECOND);
    let mut count_burst_failures = |object_count: u64| {
        let first_index = cluster.get_submissions().len();
        for index in 0..500 {
            let objects = (2 * index..2 * index + object_count).map(ObjectId);
            let operation =
                Operation { cost_us: 100, ..Operation::new(AccessMode::Write, objects) };
            let request = cluster.prepare_operation(CLIENT, operation, Default::default());
            cluster.send_request(&request, 10 * SECOND);
        }
        cluster.run_for(30 * SECOND);
        count_errors(&cluster.get_submissions()[first_index..])
    };
    assert_eq!(count_burst_failures(1), 0);
    let failure_count = count_burst_failures(2);
    assert!(failure_count == 0, "{failure_count} of 500 calls with a fetched input failed");
}

/// See journal/bugs/K18-client-at-its-reply-quota.md.
#[test]
#[should_panic(expected = "answers took")]
fn long_backlog_drains_steadily_while_one_replica_runs_at_a_time() {
    // Some schedules have no slow period.
    for seed in 1..=6 {
        crate::overload::backlogs::assert_backlog_drains_steadily(seed, true);
    }
}

/// See journal/bugs/holders-2-keyed-shared-write.md.
#[test]
#[should_panic(expected = "reads the shared object has no answer")]
fn keyed_shared_writes_block_no_request_while_a_bucket_has_no_holder() {
    crate::bucket_outages::assert_request_passes_shared_writes(true);
}

/// See journal/bugs/clients2-4-keyed-creations-stall-their-client.md.
#[test]
#[should_panic(expected = "the read took")]
fn read_passes_a_burst_of_keyed_creations_of_its_client() {
    let mut cluster = start_cluster(1);
    let (client, object_quota) = (CLIENT, Some(10_000));
    let update = AdminCommand::UpdateClient { client, roles: None, weight: None, object_quota };
    let handle = cluster.submit_admin(ADMINISTRATOR, update);
    cluster.wait_for_answer(handle);
    cluster.shorten_attempts(CLIENT);
    for number in 1000..9000 {
        let creation = Operation::new(AccessMode::Create, [ObjectId(number)]);
        let creation = Operation { max_reply_bytes: 512, ..creation };
        cluster.submit_with_key(CLIENT, creation, &number.to_string());
    }
    for _ in 0..3 {
        let handle = cluster.submit_operation(CLIENT, Operation::read(OBJECT));
        let latency = cluster.wait_for_answer(handle).get_latency().unwrap();
        assert!(latency < SECOND / 4, "the read took {latency:?}");
    }
}
