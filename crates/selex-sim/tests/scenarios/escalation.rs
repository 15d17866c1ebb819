//! Executors that are silent, lie or withhold.

use selex_faults::Faults;
use selex_sim::byzantine::{
    AlwaysBusy, Behavior, Rewritten, Sender, Traffic, Withhold, send_at_once,
};
use selex_sim::{Load, Operation, OutdatedCopyFault};
use selex_types::{AccessMode, PeerMessage};

use crate::*;

fn count_escalations(cluster: &Cluster) -> u64 {
    cluster.sum_statuses(|status| status.counters.escalated_request_count)
}

#[test]
fn substitute_fetches_only_the_requested_object() {
    let mut cluster = start_cluster_without_hedges();
    let ranking = cluster.rank_replicas(OBJECT);
    cluster.inject_outdated_copy_fault(ranking[4], OBJECT, OutdatedCopyFault::Deletion);
    cluster.crash_replica(ranking[0], DataLoss::None);
    cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
    let key = cluster.get_stable_snapshot().find_object(OBJECT).unwrap().key();
    assert_eq!(cluster.take_fetches(), [(ranking[4], key)]);
}

#[test]
fn three_colluding_maintainers_are_outvoted() {
    // A relay would not pass the wrong replies on.
    let mut cluster = Cluster::start(Options { has_direct_replies: true, ..Options::new(3) });
    let faulty_replicas = get_ranked(&cluster, 0..3);
    for faulty_replica in faulty_replicas.iter() {
        cluster.add_behavior(faulty_replica, Faults { wrong_result: true, ..Faults::default() });
    }
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    let submission = cluster.wait_for_answer(request);
    let wrong_reply =
        submission.replies.iter().find(|(_, senders)| *senders == faulty_replicas).unwrap();
    assert_ne!(submission.get_answer(), Some(&wrong_reply.0));
    assert!(count_escalations(&cluster) >= 3);
    cluster.wait_for_checkpoint();
}

#[test]
fn wrong_object_bytes_are_rejected() {
    let mut cluster = start_cluster(3);
    let (faulty_replicas, distant) = (get_ranked(&cluster, 0..3), find_distant_object(&cluster));
    for faulty_replica in faulty_replicas.iter() {
        cluster.add_behavior(faulty_replica, Faults { wrong_object: true, ..Faults::default() });
    }
    cluster.call_operation(CLIENT, Operation::write(distant)).unwrap();
    // The chain of writes stays on the maintainers of `distant`, which must fetch the other object.
    cluster.call_operation(CLIENT, Operation::new(AccessMode::Write, [OBJECT, distant])).unwrap();
    cluster.run_for(100 * MILLISECOND);
    assert!(cluster.get_replicas().iter().any(|replica| {
        !cluster.get_status(replica).suspected.intersection(faulty_replicas).is_empty()
    }));
}

#[test]
fn receipts_sent_to_only_some_replicas_reach_the_others_by_query() {
    // A relayed reply could itself wait for the query.
    let mut options = Options { has_direct_replies: true, ..Options::new(3) };
    options.tuning.hedge_percent = 0;
    let mut cluster = Cluster::start(options);
    let recipients = get_ranked(&cluster, 5..10);
    let withhold = Withhold { traffic: Traffic::Receipts, recipients, delay: None };
    cluster.add_behavior(cluster.rank_replicas(OBJECT)[0], withhold);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.run_for(30 * MILLISECOND);
    assert_eq!(cluster.sum_statuses(|status| status.uncertified_request_count), 5);
    cluster.run_for(200 * MILLISECOND);
    assert_eq!(cluster.sum_statuses(|status| status.uncertified_request_count), 0);
}

#[test]
fn withheld_replies_are_replaced_by_polling() {
    // With a relay, no poll is needed unless the entry replica withholds its replies.
    let mut cluster = Cluster::start(Options { has_direct_replies: true, ..Options::new(3) });
    for executor in get_ranked(&cluster, 0..3).iter() {
        cluster.add_behavior(executor, Withhold::drop_all(Traffic::Replies));
    }
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    assert!(cluster.wait_for_answer(request).get_latency() < Some(150 * MILLISECOND));
    assert_eq!(count_escalations(&cluster), 0);
}

/// Two maintainers of [`OBJECT`] delay their receipts by 60 ms. The timeout is 80 ms.
fn start_cluster_with_late_receipts() -> Cluster {
    let mut cluster = start_cluster_without_hedges();
    for slow_replica in get_ranked(&cluster, 0..2).iter() {
        let delay = Some(60 * MILLISECOND);
        cluster.add_behavior(
            slow_replica,
            Withhold { delay, ..Withhold::drop_all(Traffic::Receipts) },
        );
    }
    cluster
}

/// Returns the latency of the first call that waits for a silent executor which is not yet suspected.
/// The selector may choose other executors, so the call is repeated. The late replicas become silent
/// too, or their replies would stand in for that executor's.
fn measure_wait_for_silent_executor(cluster: &mut Cluster, operation: &Operation) -> Duration {
    for replica in get_ranked(cluster, 0..3).iter() {
        cluster.add_behavior(replica, Withhold::drop_all(Traffic::Receipts));
        cluster.add_behavior(replica, Withhold::drop_all(Traffic::Replies));
    }
    let silent = cluster.rank_replicas(OBJECT)[2];
    let count_substitutions =
        |cluster: &Cluster| cluster.get_status(silent).counters.escalated_request_count;
    let measure_wait = |_| {
        let previous_count = count_substitutions(cluster);
        let request = cluster.submit_operation(CLIENT, operation.clone());
        let latency = cluster.wait_for_answer(request).get_latency().unwrap();
        // As a late executor's substitute, it is replaced only after a second timeout.
        let is_executor = count_substitutions(cluster) == previous_count;
        assert!(latency < 200 * MILLISECOND, "{latency:?}");
        (is_executor && latency > 30 * MILLISECOND).then_some(latency)
    };
    (0..100).find_map(measure_wait).expect("no call has waited for the silent executor")
}

#[test]
fn receipts_just_inside_the_timeout_do_not_raise_it() {
    for operation in [Operation::read(OBJECT), Operation::write(OBJECT)] {
        let mut cluster = start_cluster_with_late_receipts();
        // A worker gets substitutes only once all its receipts have been late for this long.
        let suspected_at = cluster.now() + 500 * MILLISECOND;
        for _ in 0..60 {
            let previous_count = count_escalations(&cluster);
            cluster.call_operation(CLIENT, operation.clone()).unwrap();
            cluster.run_for(80 * MILLISECOND);
            let max_count = if cluster.now() < suspected_at { 0 } else { previous_count + 2 };
            assert!(count_escalations(&cluster) <= max_count, "{operation:?}");
        }
        let latency = measure_wait_for_silent_executor(&mut cluster, &operation);
        assert!((80 * MILLISECOND..110 * MILLISECOND).contains(&latency), "{latency:?}");
    }
}

#[test]
fn isolated_receipts_just_inside_the_timeout_cause_no_escalation() {
    let mut cluster = start_cluster_with_late_receipts();
    for _ in 0..60 {
        cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
        // A worker's lateness expires after 2 s, so only a timeout could add a substitute.
        cluster.run_for(2200 * MILLISECOND);
    }
    let counters = cluster.get_status(cluster.rank_replicas(OBJECT)[9]).counters;
    assert!(counters.certification_wait_us / counters.certified_request_count > 30_000);
    assert_eq!(count_escalations(&cluster), 0);
}

#[test]
fn receipts_just_inside_the_timeout_move_executions_and_demote_no_one() {
    let mut cluster = start_cluster_with_late_receipts();
    assert!(measure_max_latency(&mut cluster, 5 * SECOND) < 400 * MILLISECOND);
    let status = cluster.get_status(cluster.rank_replicas(OBJECT)[9]);
    assert_eq!((status.suspected, status.counters.demotion_count), (get_ranked(&cluster, 0..2), 0));
    let count_executions =
        |rank| cluster.get_status(cluster.rank_replicas(OBJECT)[rank]).counters.execution_count;
    assert!(2 * count_executions(0) < count_executions(2));
    // The load has not raised the timeout.
    let latency = measure_wait_for_silent_executor(&mut cluster, &Operation::read(OBJECT));
    assert!((80 * MILLISECOND..200 * MILLISECOND).contains(&latency), "{latency:?}");
}

#[test]
fn one_hedge_replaces_a_stalled_executor_long_before_the_timeout() {
    let mut cluster = start_cluster(3);
    let ranking = cluster.rank_replicas(OBJECT);
    cluster.add_behavior(ranking[0], Withhold::drop_all(Traffic::Receipts));
    cluster.add_behavior(ranking[0], Withhold::drop_all(Traffic::Replies));
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    let latency = cluster.wait_for_answer(request).get_latency().unwrap();
    assert!(latency < 50 * MILLISECOND, "{latency:?}");
    assert_eq!(cluster.get_status(ranking[4]).counters.hedged_request_count, 1);
    assert_eq!(count_escalations(&cluster), 0);
}

#[test]
fn running_hedge_does_not_complete_the_receipts_of_three_liars() {
    let mut cluster = start_cluster(3);
    let ranking = cluster.rank_replicas(OBJECT);
    for &liar in &ranking[..3] {
        cluster.add_behavior(liar, Faults { wrong_result: true, ..Faults::default() });
    }
    // The third wrong receipt arrives while the hedges for it and the correct executor run.
    let delay = Some(55 * MILLISECOND);
    cluster.add_behavior(ranking[2], Withhold { delay, ..Withhold::drop_all(Traffic::Receipts) });
    cluster.pause_replica(ranking[3]);
    let request =
        cluster.submit_operation(CLIENT, Operation { cost_us: 50_000, ..Operation::write(OBJECT) });
    cluster.wait_for_answer(request);
    assert!(cluster.sum_statuses(|status| status.counters.hedged_request_count) > 0);
    cluster.resume_replica(ranking[3]);
    cluster.wait_for_checkpoint();
}

#[test]
fn hedges_stay_within_their_budget_and_substitutes_do_not() {
    let mut options = Options::new(3);
    (options.tuning.hedge_percent, options.tuning.hedge_burst) = (1, MILLISECOND);
    let mut cluster = Cluster::start(options);
    cluster.add_behavior(cluster.rank_replicas(OBJECT)[0], Withhold::drop_all(Traffic::Receipts));
    cluster.add_behavior(cluster.rank_replicas(OBJECT)[0], Withhold::drop_all(Traffic::Replies));
    for _ in 0..20 {
        cluster
            .call_operation(CLIENT, Operation { cost_us: 10_000, ..Operation::write(OBJECT) })
            .unwrap();
    }
    let replicas = cluster.get_replicas().iter();
    let hedge_counts =
        replicas.map(|replica| cluster.get_status(replica).counters.hedged_request_count);
    assert_eq!(hedge_counts.max(), Some(1));
    assert!(count_escalations(&cluster) > 0);
}

#[test]
fn substitutes_do_not_amplify_an_overload_from_uneven_contention() {
    let mut cluster = Cluster::start(Options {
        thread_count: 1,
        mean_object_bytes: Some(1000),
        ..Options::create_one_machine()
    });
    let load = Load { cost_us: 500..=1500, ..Load::new(1600) };
    cluster.run_load(&load, SECOND);
    let initial_count = count_escalations(&cluster);
    let mut accepted_count = 0;
    for period in 0..4 {
        for replica in cluster.get_replicas().iter() {
            let is_slowest = (replica.index() + 3 * period) % 10 < 3;
            cluster.set_execution_slowdown(replica, if is_slowest { 16 } else { 8 });
        }
        accepted_count += cluster.run_load(&load, SECOND).latencies.len() as u64;
    }
    let substitute_count = count_escalations(&cluster) - initial_count;
    assert!(
        substitute_count < accepted_count,
        "{substitute_count} substitutes for {accepted_count} requests"
    );
}

#[test]
fn overloaded_replicas_still_substitute_for_one_that_withholds() {
    let mut cluster = Cluster::start(Options { thread_count: 1, ..Options::create_one_machine() });
    let load = Load::new(700);
    cluster.run_load(&load, SECOND);
    cluster.add_behavior(ReplicaId(3), Faults { withhold: true, ..Faults::default() });
    let report = cluster.run_load(&load, 3 * SECOND);
    // Nine replicas can execute 562 requests per second.
    assert!(report.accepted_per_second > 420.0, "{report}");
    assert!(report.max_checkpoint_age < 3 * SECOND, "{report}");
}

#[test]
fn maintainer_rebuilds_an_output_only_if_its_producers_never_deliver_it() {
    for (delay, is_rebuilt) in [(Some(SECOND), false), (None, true)] {
        let mut cluster = start_cluster(1);
        let ranking = cluster.rank_replicas(OBJECT);
        cluster
            .add_behavior(ranking[0], Withhold { delay, ..Withhold::drop_all(Traffic::Objects) });
        cluster.wait_for_checkpoint();
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
        cluster.run_for(50 * MILLISECOND);
        cluster.crash_worker(ranking[1], cluster.get_workers(ranking[1])[0]);
        cluster.resume_replica(ranking[1]);
        cluster.run_for(8 * SECOND);
        let replay_count = cluster.sum_statuses(|status| status.counters.replayed_request_count);
        assert_eq!(
            replay_count > 0,
            is_rebuilt,
            "{replay_count} replays with a delay of {delay:?}"
        );
    }
}

/// Reads a version of which only a replica with `behavior` has a copy, and returns the wait.
fn measure_rebuild(behavior: impl Behavior + 'static) -> Duration {
    let mut cluster = start_cluster(1);
    let ranking = cluster.rank_replicas(OBJECT);
    cluster.add_behavior(ranking[0], behavior);
    cluster.wait_for_checkpoint();
    for _ in 0..3 {
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    }
    cluster.run_for(50 * MILLISECOND);
    cluster.crash_worker(ranking[1], cluster.get_workers(ranking[1])[0]);
    cluster.resume_replica(ranking[1]);
    let start = cluster.now();
    cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
    assert!(cluster.sum_statuses(|status| status.counters.replayed_request_count) >= 3);
    cluster.now().duration_since(start)
}

#[test]
fn certified_version_that_no_holder_delivers_is_rebuilt() {
    measure_rebuild(Withhold::drop_all(Traffic::Objects));
}

#[test]
fn version_whose_only_holder_is_always_busy_is_rebuilt() {
    // Each of the two rounds of replays is deferred by 1 s.
    let wait = measure_rebuild(AlwaysBusy);
    assert!(wait < 3 * SECOND, "{wait:?}");
}

#[test]
fn faulty_replicas_add_little_latency_once_they_are_known() {
    let none = Faults::default();
    for faults in [
        None,
        Some(Faults { slow: true, ..none }),
        Some(Faults { wrong_result: true, ..none }),
        Some(Faults { wrong_object: true, ..none }),
        Some(Faults { withhold: true, ..none }),
        Some(Faults { equivocate: true, ..none }),
    ] {
        let mut cluster = start_cluster(2);
        cluster.run_workload(3 * SECOND, 20);
        for replica in get_ranked(&cluster, 0..2).iter() {
            match faults {
                Some(faults) => cluster.add_behavior(replica, faults),
                None => cluster.pause_replica(replica),
            }
        }
        let onset = measure_max_latency(&mut cluster, 3 * SECOND);
        let steady = measure_max_latency(&mut cluster, 3 * SECOND);
        assert!(onset < SECOND && steady < 400 * MILLISECOND, "{faults:?}: {onset:?}, {steady:?}");
    }
}

/// Abbreviates every receipt correctly, also those that must be full.
#[derive(Debug)]
struct AbbreviateReceipts;

impl Behavior for AbbreviateReceipts {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        if let PeerMessage::Receipts(batch) = &mut message {
            *batch =
                batch.iter().flatten().map(|receipt| sender.abbreviate_receipt(receipt)).collect();
        }
        send_at_once(message)
    }
}

#[test]
fn executor_that_abbreviates_the_full_receipt_is_replaced_and_demoted() {
    let mut cluster = start_cluster(3);
    let faulty_replica = cluster.rank_replicas(OBJECT)[0];
    cluster.run_for(4 * SECOND);
    cluster.add_behavior(faulty_replica, AbbreviateReceipts);
    for _ in 0..4 {
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
        cluster.run_for(60 * MILLISECOND);
        assert_eq!(cluster.sum_statuses(|status| status.uncertified_request_count), 0);
    }
    cluster.wait_until_demoted(ReplicaSet::single(faulty_replica));
}
