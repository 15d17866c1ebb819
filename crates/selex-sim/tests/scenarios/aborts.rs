//! An abort never contradicts a result, and no interrupted request stays without an outcome.

use selex_sim::byzantine::{FalseAbortVotes, FixedProposal, Traffic, Withhold};
use selex_sim::{
    AgreementKind, CLUSTER, Operation, RequestHandle, create_node_key, run_abort_seed,
};
use selex_types::{
    AbortEvidence, AbortVote, AccessMode, AdminCommand, BlockPayload, Failure, NoResultCause,
    Sequence,
};

use crate::stalls::{STALL_DURATION, expire_watchdogs, force_abort, set_stalling};
use crate::*;

/// No checkpoint covers the requests of the next `checkpoint_interval_ms`.
pub fn start_cluster_after_checkpoint(checkpoint_interval_ms: u32) -> Cluster {
    let mut cluster = Cluster::start(Options { checkpoint_interval_ms, ..Options::new(1) });
    cluster.wait_for_checkpoint();
    cluster
}

#[track_caller]
fn assert_aborted(cluster: &mut Cluster, request: RequestHandle) {
    assert_eq!(*cluster.wait_for_answer(request).get_result(), Err(Failure::Aborted));
}

/// Returns the request, which has timed out on all other replicas than `absent`.
pub fn hang_request_without(cluster: &mut Cluster, absent: ReplicaId) -> RequestHandle {
    let running = cluster.get_replicas().without(absent);
    cluster.crash_replica(absent, DataLoss::None);
    set_stalling(cluster, running, true);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    expire_watchdogs(cluster, running);
    request
}

#[test]
fn stall_after_a_restart_and_a_clock_step_does_not_abort_an_accepted_request() {
    let mut cluster = start_cluster_after_checkpoint(10_000);
    let replicas = cluster.get_replicas();
    replicas.iter().for_each(|replica| cluster.set_clock_skew(replica, SECOND));
    cluster.run_for(SECOND);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    replicas.iter().for_each(|replica| cluster.set_clock_skew(replica, Duration::ZERO));
    set_stalling(&mut cluster, replicas, true);
    cut_power(&mut cluster);
    replicas.iter().for_each(|replica| cluster.report_voting(replica));
    expire_watchdogs(&mut cluster, replicas);
    set_stalling(&mut cluster, replicas, false);
    cluster.wait_for_checkpoint();
}

#[test]
fn kills_in_each_execution_do_not_abort_an_accepted_request() {
    let mut cluster = start_cluster_after_checkpoint(10_000);
    let replicas = cluster.get_replicas();
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    set_stalling(&mut cluster, replicas, true);
    restart_replicas(&mut cluster, replicas, DataLoss::None);
    cluster.run_with_kills(120 * SECOND);
    assert_eq!(cluster.get_stable_snapshot().position().sequence, Sequence(0));
    set_stalling(&mut cluster, replicas, false);
    restart_replicas(&mut cluster, replicas, DataLoss::None);
    cluster.run_for(120 * SECOND);
    assert_eq!(cluster.get_stable_snapshot().position().sequence, Sequence(1));
}

#[test]
fn request_that_gets_each_process_killed_after_its_listing_is_aborted() {
    let mut cluster = start_cluster_after_checkpoint(1000);
    let replicas = cluster.get_replicas();
    set_stalling(&mut cluster, replicas, true);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.run_for(2 * SECOND);
    cluster.run_with_kills(30 * SECOND);
    assert_aborted(&mut cluster, request);
}

#[test]
fn old_timeouts_do_not_abort_the_accepted_result_of_a_removed_worker() {
    let mut cluster = start_cluster_after_checkpoint(1000);
    let replicas = cluster.get_replicas();
    set_stalling(&mut cluster, replicas, true);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.run_for(STALL_DURATION);
    set_stalling(&mut cluster, replicas, false);
    let extended = cluster.get_maintainers(OBJECT);
    for replica in extended.iter() {
        cluster.add_worker(replica);
        // Without receipts, no replica writes a fingerprint.
        cluster.cut_links(ReplicaSet::single(replica), replicas.without(replica));
    }
    cluster.run_for(10 * MILLISECOND);
    replicas.iter().for_each(|replica| cluster.expire_worker_watchdog(replica));
    assert!(cluster.wait_for_answer(request).get_result().is_ok());
    crash_replicas(&mut cluster, replicas, DataLoss::UnsyncedWrites);
    for replica in extended.iter() {
        cluster.remove_worker(replica, cluster.get_workers(replica)[1]);
    }
    cluster.restore_links();
    cut_power(&mut cluster);
    cluster.wait_for_checkpoint();
}

pub fn exclude_from_abort(cluster: &mut Cluster, replicas: ReplicaSet) -> bool {
    let command = AdminCommand::ExcludeFromAbort { sequence: Sequence(1), replicas };
    let request = cluster.submit_admin(ADMINISTRATOR, command);
    cluster.wait_for_answer(request).get_result().is_ok()
}

#[test]
fn random_stalls_and_aborts_are_safe_and_live() {
    (0..24).for_each(|seed| _ = run_abort_seed(seed, AgreementKind::Model));
    run_abort_seed(0, AgreementKind::Simplex);
}

/// In these runs, receipts contradict an excluded replica in the aborted request, and in a later one.
#[test]
fn replica_that_an_abort_overrules_ends_as_after_a_crash() {
    for seed in [97, 597] {
        run_abort_seed(seed, AgreementKind::Model);
    }
}

#[test]
fn administrator_cannot_abort_a_request_that_was_accepted_before_a_power_loss() {
    let mut cluster = start_cluster_after_checkpoint(10_000);
    let (replicas, liar) = (cluster.get_replicas(), cluster.rank_replicas(OBJECT)[0]);
    cluster.add_behavior(liar, FalseAbortVotes(Sequence(1)));
    cluster.add_behavior(liar, Withhold::drop_all(Traffic::Receipts));
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    set_stalling(&mut cluster, replicas, true);
    cut_power(&mut cluster);
    expire_watchdogs(&mut cluster, replicas);
    set_stalling(&mut cluster, replicas, false);
    assert!(!exclude_from_abort(&mut cluster, replicas.without(liar)));
    assert!(exclude_from_abort(&mut cluster, ReplicaSet::single(liar)));
    cluster.run_for(SECOND);
    let status = cluster.get_status(cluster.rank_replicas(OBJECT)[1]);
    assert_eq!(
        (status.interrupted_requests, status.unanswered_requests),
        (vec![Sequence(1)], vec![])
    );
    cluster.wait_for_checkpoint();
}

#[test]
fn block_aborts_only_with_a_quorum_of_distinct_signed_and_unexpired_votes() {
    // The third vote's voter, signer and expiry.
    for third in [(1, 1, false), (2, 1, false), (9, 2, false), (2, 2, true), (2, 2, false)] {
        let mut cluster = start_cluster(1);
        let request = hang_request_without(&mut cluster, ReplicaId(3));
        let create_vote = |(voter, signer, is_expired)| {
            let deadline =
                if is_expired { cluster.now() - SECOND } else { cluster.now() + 9 * SECOND };
            let evidence = AbortEvidence { is_unanswered: true, is_reproducible: true };
            let statements = vec![(Sequence(1), NoResultCause::Interrupted(evidence))];
            let vote = AbortVote::new(ReplicaId(voter), statements, deadline);
            create_node_key(signer).sign(CLUSTER, vote)
        };
        let abort_votes = [(0, 0, false), (1, 1, false), third].map(create_vote).into();
        let payload: BlockPayload = BlockPayload { abort_votes, ..BlockPayload::default() };
        cluster.add_behavior(ReplicaId(0), FixedProposal(payload.encode()));
        cluster.run_for(4 * SECOND);
        let is_aborted = cluster.get_submission(request).get_answer().is_some();
        assert_eq!(is_aborted, third == (2, 2, false), "{third:?}");
    }
}

#[test]
fn aborted_request_stays_aborted_after_a_power_loss_and_a_wipe() {
    for wiped_rank in 1..4 {
        let mut cluster = start_cluster_after_checkpoint(20_000);
        let (replicas, ranking) = (cluster.get_replicas(), cluster.rank_replicas(OBJECT));
        let request = hang_request_without(&mut cluster, ranking[0]);
        if wiped_rank == 1 {
            assert!(force_abort(&mut cluster, ADMINISTRATOR));
        }
        assert!(exclude_from_abort(&mut cluster, ReplicaSet::single(ranking[0])));
        assert_aborted(&mut cluster, request);
        set_stalling(&mut cluster, replicas, false);
        cluster.crash_replica(ranking[wiped_rank], DataLoss::Wipe);
        cut_power(&mut cluster);
        cluster.wait_for_checkpoint();
    }
}

#[test]
fn request_gets_an_outcome_when_one_early_retry_returns() {
    let mut cluster = start_cluster(1);
    let (replicas, early) = (cluster.get_replicas(), cluster.rank_replicas(OBJECT)[0]);
    set_stalling(&mut cluster, replicas, true);
    let operation = Operation { cost_us: 100_000, ..Operation::write(OBJECT) };
    let request = cluster.submit_operation(CLIENT, operation);
    expire_watchdogs(&mut cluster, ReplicaSet::single(early));
    set_stalling(&mut cluster, replicas, false);
    cluster.set_execution_slowdown(early, 80);
    expire_watchdogs(&mut cluster, replicas.without(early));
    assert!(cluster.wait_for_answer(request).get_result().is_ok());
    cluster.wait_for_checkpoint();
}

#[test]
fn hang_is_aborted_with_two_workers_although_one_replica_times_out_later() {
    let mut cluster = Cluster::start(Options { worker_count: 2, ..Options::new(1) });
    let (replicas, late) = (cluster.get_replicas(), cluster.rank_replicas(OBJECT)[3]);
    set_stalling(&mut cluster, replicas, true);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    for expiring in [replicas.without(late), replicas, replicas] {
        cluster.run_for(STALL_DURATION);
        expiring.iter().for_each(|replica| cluster.expire_worker_watchdog(replica));
    }
    assert_aborted(&mut cluster, request);
}

#[test]
fn second_blocked_request_is_aborted_after_the_first_has_ended_all_processes() {
    let mut cluster = start_cluster(1);
    let replicas = cluster.get_replicas();
    set_stalling(&mut cluster, replicas, true);
    let first = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.run_for(3 * SECOND);
    let second = cluster.submit_operation(CLIENT, Operation::write(ObjectId(8)));
    for request in [first, second] {
        expire_watchdogs(&mut cluster, replicas);
        assert_aborted(&mut cluster, request);
    }
}

#[test]
fn endless_loop_is_aborted_while_a_replica_is_down() {
    let mut cluster = start_cluster(1);
    let running = get_ranked(&cluster, 1..4);
    running.iter().for_each(|replica| cluster.set_spinning(replica));
    let absent = cluster.rank_replicas(OBJECT)[0];
    let request = hang_request_without(&mut cluster, absent);
    expire_watchdogs(&mut cluster, running);
    assert_eq!(cluster.get_submission(request).get_answer(), None);
    assert_aborted(&mut cluster, request);
    cluster.wait_for_checkpoint();
}

#[test]
fn request_for_a_lost_object_loses_nothing_else_across_a_restart() {
    for (restarted_count, delay) in [(1, 200 * MILLISECOND), (4, 1900 * MILLISECOND)] {
        let mut cluster = start_cluster_after_checkpoint(10_000);
        cluster.lose_object(OBJECT);
        let transfer = Operation::new(AccessMode::Write, [ObjectId(8), OBJECT]);
        let request = cluster.submit_operation(CLIENT, transfer);
        cluster.run_for(delay);
        let restarted = get_ranked(&cluster, 0..restarted_count);
        restart_replicas(&mut cluster, restarted, DataLoss::UnsyncedWrites);
        let result = cluster.wait_for_answer(request).get_result();
        assert_eq!(*result, Err(Failure::InputLost));
        cluster.call_operation(CLIENT, Operation::write(ObjectId(8))).unwrap();
    }
}

#[test]
fn hang_is_aborted_and_loss_is_detected_after_a_worker_was_removed() {
    for is_hang in [false, true] {
        let mut cluster = Cluster::start(Options { worker_count: 2, ..Options::new(1) });
        let (replicas, replica) = (cluster.get_replicas(), cluster.rank_replicas(OBJECT)[3]);
        cluster.destroy_worker(replica, cluster.get_workers(replica)[1]);
        cluster.wait_until_repaired();
        if !is_hang {
            cluster.lose_object(OBJECT);
            let result = cluster.call_operation(CLIENT, Operation::read(OBJECT));
            assert_eq!(result, Err(Failure::InputLost));
            continue;
        }
        set_stalling(&mut cluster, replicas, true);
        let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
        for expiring in [replicas.without(replica), replicas] {
            cluster.run_for(STALL_DURATION);
            expiring.iter().for_each(|replica| cluster.expire_worker_watchdog(replica));
        }
        assert_aborted(&mut cluster, request);
    }
}

/// Returns a request that stalls on all replicas, which have restarted before they listed it.
fn stall_request_across_restart(cluster: &mut Cluster) -> RequestHandle {
    let replicas = cluster.get_replicas();
    set_stalling(cluster, replicas, true);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.run_for(500 * MILLISECOND);
    restart_replicas(cluster, replicas, DataLoss::None);
    request
}

#[test]
fn first_crash_of_a_repeated_request_is_retried_without_a_vote() {
    let mut cluster = start_cluster(1);
    let request = stall_request_across_restart(&mut cluster);
    for duration in [STALL_DURATION, 4 * SECOND] {
        cluster.run_for(duration);
        assert_eq!(cluster.get_submission(request).get_answer(), None);
        cluster.get_replicas().iter().for_each(|replica| cluster.crash_execution(replica));
    }
    assert_aborted(&mut cluster, request);
}

#[test]
fn blocked_request_that_is_ordered_around_a_crash_of_the_service_is_aborted() {
    for is_ordered_first in [true, false] {
        let mut cluster = start_cluster(1);
        let (replicas, crashed) = (cluster.get_replicas(), get_ranked(&cluster, 0..1));
        set_stalling(&mut cluster, replicas, true);
        let mut request = None;
        for submits in [is_ordered_first, !is_ordered_first] {
            if submits {
                request = Some(cluster.submit_operation(CLIENT, Operation::write(OBJECT)));
            } else {
                crashed.iter().for_each(|replica| cluster.save_final_abort_votes(replica));
                crash_replicas(&mut cluster, crashed, DataLoss::None);
            }
            cluster.run_for(500 * MILLISECOND);
        }
        crashed.iter().for_each(|replica| cluster.resume_replica(replica));
        expire_watchdogs(&mut cluster, replicas);
        assert_aborted(&mut cluster, request.unwrap());
    }
}

#[test]
fn blocked_request_that_is_ordered_while_an_overruled_replica_restarts_is_aborted() {
    let mut cluster = start_cluster(1);
    let (replicas, overruled) = (cluster.get_replicas(), cluster.rank_replicas(OBJECT)[0]);
    cluster.allow_overruling(overruled);
    cluster.add_behavior(overruled, Withhold::drop_all(Traffic::Receipts));
    set_stalling(&mut cluster, replicas.without(overruled), true);
    let first = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    expire_watchdogs(&mut cluster, replicas.without(overruled));
    cluster.run_for(SECOND);
    assert!(exclude_from_abort(&mut cluster, ReplicaSet::single(overruled)));
    assert_aborted(&mut cluster, first);

    let second = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.run_for(500 * MILLISECOND);
    cluster.resume_replica(overruled);
    set_stalling(&mut cluster, replicas, true);
    expire_watchdogs(&mut cluster, replicas);
    assert_aborted(&mut cluster, second);
}

#[test]
fn request_that_was_answered_before_a_crash_of_the_service_is_not_aborted() {
    let mut cluster = start_cluster_after_checkpoint(10_000);
    let (replicas, liar) = (cluster.get_replicas(), cluster.rank_replicas(OBJECT)[0]);
    cluster.add_behavior(liar, FalseAbortVotes(Sequence(1)));
    cluster.add_behavior(liar, Withhold::drop_all(Traffic::Receipts));
    for is_answered in [false, true] {
        if is_answered {
            cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
            set_stalling(&mut cluster, replicas, true);
        }
        replicas.iter().for_each(|replica| cluster.save_final_abort_votes(replica));
        cut_power(&mut cluster);
    }
    expire_watchdogs(&mut cluster, replicas);
    set_stalling(&mut cluster, replicas, false);
    cluster.wait_for_checkpoint();
}

/// Lets f liars and one correct replica answer a write that stalls on all others, and returns
/// those. The liars vote to abort the write.
fn accept_write_during_stall(cluster: &mut Cluster, max_faults: usize) -> ReplicaSet {
    for liar in get_ranked(cluster, 0..max_faults).iter() {
        cluster.add_behavior(liar, FalseAbortVotes(Sequence(1)));
        cluster.add_behavior(liar, Withhold::drop_all(Traffic::Receipts));
    }
    let stalled = get_ranked(cluster, max_faults + 1..3 * max_faults + 1);
    set_stalling(cluster, stalled, true);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    stalled
}

/// Runs for longer than a vote lasts, ends all stalls, and checks that a checkpoint has the write.
fn assert_write_outlasts_stall(mut cluster: Cluster, stalled: ReplicaSet) {
    cluster.run_for(2 * STALL_DURATION);
    cluster.restore_links();
    set_stalling(&mut cluster, stalled, false);
    expire_watchdogs(&mut cluster, stalled);
    cluster.run_for(2 * STALL_DURATION);
    cluster.wait_for_checkpoint();
}

#[test]
fn forced_abort_spares_a_result_that_one_correct_replica_has() {
    for max_faults in [1, 2] {
        let mut cluster = start_cluster(max_faults);
        let stalled = accept_write_during_stall(&mut cluster, max_faults);
        expire_watchdogs(&mut cluster, stalled);
        assert!(force_abort(&mut cluster, ADMINISTRATOR));
        assert_write_outlasts_stall(cluster, stalled);
    }
}

/// The stalled replicas cannot distinguish this from a deadlock while one replica is down.
#[test]
fn promises_of_all_other_replicas_do_not_abort_the_result_of_an_isolated_one() {
    let mut cluster = start_cluster(1);
    let (replicas, replier) = (cluster.get_replicas(), cluster.rank_replicas(OBJECT)[1]);
    let stalled = accept_write_during_stall(&mut cluster, 1);
    cluster.cut_links(ReplicaSet::single(replier), replicas.without(replier));
    cluster.run_for(STALL_DURATION);
    for replica in stalled.iter() {
        // The voters must know after their restarts that they have never answered the request.
        cluster.save_final_abort_votes(replica);
        cluster.expire_watchdog(replica);
    }
    cluster.run_for(3 * SECOND);
    for replica in stalled.iter() {
        assert_eq!(cluster.get_status(replica).unanswered_requests, [Sequence(1)]);
    }
    assert_write_outlasts_stall(cluster, stalled);
}

#[test]
fn forced_abort_ends_a_blocked_request_that_is_ordered_just_before_a_restart() {
    let mut cluster = start_cluster(1);
    let (replicas, request) = (cluster.get_replicas(), stall_request_across_restart(&mut cluster));
    expire_watchdogs(&mut cluster, replicas);
    cluster.run_for(STALL_DURATION);
    assert!(force_abort(&mut cluster, ADMINISTRATOR));
    assert_aborted(&mut cluster, request);
    cluster.wait_for_checkpoint();
}

/// Shows journal/bugs/K17-hang-while-a-replica-is-down.md.
#[test]
#[should_panic(expected = "the blocked request has no outcome")]
fn blocked_request_that_is_ordered_just_before_a_restart_is_aborted() {
    let mut cluster = start_cluster(1);
    let (replicas, request) = (cluster.get_replicas(), stall_request_across_restart(&mut cluster));
    expire_watchdogs(&mut cluster, replicas);
    cluster.run_for(STALL_DURATION);
    let has_outcome = cluster.get_submission(request).get_answer().is_some();
    assert!(has_outcome, "the blocked request has no outcome");
    assert_aborted(&mut cluster, request);
}
