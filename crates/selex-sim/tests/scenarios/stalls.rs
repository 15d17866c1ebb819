//! Executions that exceed their time limit, because of a stall or a hang.

use selex_sim::Operation;
use selex_sim::byzantine::{FalseAbortVotes, FalseNoResult, Traffic, Withhold};
use selex_types::{AdminCommand, Command, Failure, Revision, Sequence};

use crate::aborts::exclude_from_abort;
use crate::*;

pub const STALL_DURATION: Duration = Duration::from_secs(10);

pub fn set_stalling(cluster: &mut Cluster, replicas: ReplicaSet, is_stalling: bool) {
    replicas.iter().for_each(|replica| cluster.set_stalling(replica, is_stalling));
}

pub fn expire_watchdogs(cluster: &mut Cluster, replicas: ReplicaSet) {
    cluster.run_for(STALL_DURATION);
    replicas.iter().for_each(|replica| cluster.expire_watchdog(replica));
}

pub fn force_abort(cluster: &mut Cluster, client: ClientId) -> bool {
    let command = Command::Admin(Box::new(AdminCommand::AbortRequest { sequence: Sequence(1) }));
    let request = cluster.prepare_command(client, command, Default::default());
    let handle = cluster.send_request(&request, Duration::MAX);
    cluster.wait_for_answer(handle).get_result().is_ok()
}

#[test]
fn accepted_request_is_not_aborted_by_one_liar_and_two_slow_substitutes() {
    for causes in FalseNoResult::list_causes().chunks(1) {
        let mut cluster = start_cluster(1);
        let (liar, stalled) = (cluster.rank_replicas(OBJECT)[0], get_ranked(&cluster, 2..4));
        cluster.add_behavior(liar, FalseNoResult::new(causes));
        cluster.add_behavior(liar, FalseAbortVotes(Sequence(1)));
        cluster.add_behavior(liar, Withhold::drop_all(Traffic::Receipts));
        set_stalling(&mut cluster, stalled, true);
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
        expire_watchdogs(&mut cluster, stalled);
        set_stalling(&mut cluster, stalled, false);
        cluster.wait_for_checkpoint();
    }
}

#[test]
fn request_finishes_after_a_stall_of_two_replicas_while_one_is_down() {
    let mut cluster = start_cluster(1);
    let stalled = get_ranked(&cluster, 0..2);
    cluster.crash_replica(cluster.rank_replicas(OBJECT)[3], DataLoss::None);
    set_stalling(&mut cluster, stalled, true);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    expire_watchdogs(&mut cluster, stalled);
    set_stalling(&mut cluster, stalled, false);
    assert!(cluster.wait_for_answer(request).get_result().is_ok());
    cluster.wait_for_checkpoint();
}

#[test]
fn accepted_request_is_not_aborted_when_it_stalls_on_all_replicas_after_a_restart() {
    let mut cluster = start_cluster(1);
    let replicas = cluster.get_replicas();
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    set_stalling(&mut cluster, replicas, true);
    cut_power(&mut cluster);
    expire_watchdogs(&mut cluster, replicas);
    set_stalling(&mut cluster, replicas, false);
    cluster.wait_for_checkpoint();
}

#[test]
fn hang_is_aborted_once_the_last_replica_has_timed_out_too() {
    check_abort_after_last_timeout(start_cluster(1));
    let mut cluster = Cluster::start(Options { worker_count: 2, ..Options::new(1) });
    cluster.get_replicas().iter().for_each(|replica| cluster.set_spinning(replica));
    check_abort_after_last_timeout(cluster);
}

#[test]
fn request_that_blocks_separate_workers_is_aborted() {
    let mut cluster = Cluster::start(Options { worker_count: 2, ..Options::new(1) });
    let replicas = cluster.get_replicas();
    set_stalling(&mut cluster, replicas, true);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    for _ in 0..2 {
        cluster.run_for(STALL_DURATION);
        replicas.iter().for_each(|replica| cluster.expire_worker_watchdog(replica));
    }
    assert_eq!(*cluster.wait_for_answer(request).get_result(), Err(Failure::Aborted));
    cluster.wait_for_checkpoint();
}

fn check_abort_after_last_timeout(mut cluster: Cluster) {
    let (first, last) = (get_ranked(&cluster, 0..3), get_ranked(&cluster, 3..4));
    set_stalling(&mut cluster, first.union(last), true);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    expire_watchdogs(&mut cluster, first);
    expire_watchdogs(&mut cluster, last);
    // The first three are retrying, and could still return.
    expire_watchdogs(&mut cluster, first);
    assert_eq!(cluster.get_submission(request).get_answer(), None);
    assert_eq!(*cluster.wait_for_answer(request).get_result(), Err(Failure::Aborted));
    set_stalling(&mut cluster, first.union(last), false);
    cut_power(&mut cluster);
    cluster.wait_for_checkpoint();
}

#[test]
fn hang_while_a_replica_is_down_is_reported_until_an_administrator_aborts_it() {
    check_forced_abort_without_a_replica(Revision::R4);
    check_forced_abort_without_a_replica(Revision::NEWEST);
}

fn check_forced_abort_without_a_replica(revision: Revision) {
    let mut cluster = Cluster::start(Options { revision, ..Options::new(1) });
    let running = get_ranked(&cluster, 0..3);
    cluster.crash_replica(cluster.rank_replicas(OBJECT)[3], DataLoss::None);
    set_stalling(&mut cluster, running, true);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    expire_watchdogs(&mut cluster, running);
    assert!(!force_abort(&mut cluster, OTHER_CLIENT));
    cluster.run_for(STALL_DURATION);
    for replica in running.iter() {
        assert_eq!(cluster.get_status(replica).interrupted_requests, [Sequence(1)]);
    }
    assert!(force_abort(&mut cluster, ADMINISTRATOR));
    if revision.forces_aborts_unanimously() {
        cluster.run_for(STALL_DURATION);
        assert_eq!(cluster.get_submission(request).get_answer(), None);
        let absent = cluster.get_replicas().difference(running);
        assert!(exclude_from_abort(&mut cluster, absent));
    }
    assert_eq!(*cluster.wait_for_answer(request).get_result(), Err(Failure::Aborted));
    // The service would return now, and the request precedes the command in the order.
    set_stalling(&mut cluster, running, false);
    restart_replicas(&mut cluster, running, DataLoss::UnsyncedWrites);
    cluster.wait_for_checkpoint();
}

#[test]
fn forced_abort_does_not_affect_a_certified_request() {
    let mut cluster = Cluster::start(Options { checkpoint_interval_ms: 5000, ..Options::new(1) });
    let replicas = cluster.get_replicas();
    cluster.wait_for_checkpoint();
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.run_for(SECOND);
    set_stalling(&mut cluster, replicas, true);
    restart_replicas(&mut cluster, replicas, DataLoss::None);
    expire_watchdogs(&mut cluster, replicas);
    set_stalling(&mut cluster, replicas, false);
    assert!(force_abort(&mut cluster, ADMINISTRATOR));
    cluster.wait_for_checkpoint();
}

#[test]
fn worker_that_declines_speculations_executes_each_final_request_at_once() {
    // Without a delay, some blocks are final before the worker's answer arrives.
    for one_way_delay in [Duration::ZERO, 3 * MILLISECOND] {
        let mut options = Options::new(1);
        options.hardware.one_way_delay = one_way_delay;
        let mut cluster = Cluster::start(options);
        let replicas = cluster.get_replicas();
        set_stalling(&mut cluster, replicas, true);
        let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
        expire_watchdogs(&mut cluster, replicas);
        set_stalling(&mut cluster, replicas, false);
        cluster.wait_for_answer(request);
        cluster.wait_until_settled();
        for _ in 0..20 {
            let operation = Operation { cost_us: 2000, ..Operation::write(OBJECT) };
            let request = cluster.submit_operation(CLIENT, operation);
            assert!(cluster.wait_for_answer(request).get_latency() < Some(60 * MILLISECOND));
        }
        assert!(cluster.sum_statuses(|status| status.counters.speculated_request_count) >= 20);
        assert_eq!(cluster.sum_statuses(|status| status.counters.discarded_speculation_count), 0);
    }
}

#[test]
fn timeout_on_one_worker_does_not_abort_the_accepted_result_of_another() {
    let mut cluster = Cluster::start(Options { worker_count: 2, ..Options::new(1) });
    let (replicas, ranking) = (cluster.get_replicas(), cluster.rank_replicas(OBJECT));
    let (replier, liar) = (ranking[0], ranking[1]);
    cluster.add_behavior(liar, FalseAbortVotes(Sequence(1)));
    cluster.add_behavior(liar, Withhold::drop_all(Traffic::Receipts));
    set_stalling(&mut cluster, replicas.without(liar), true);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.run_for(STALL_DURATION);
    cluster.set_stalling(replier, false);
    cluster.expire_worker_watchdog(replier);
    assert!(cluster.wait_for_answer(request).get_result().is_ok());
    restart_replicas(&mut cluster, ReplicaSet::single(replier), DataLoss::None);
    get_ranked(&cluster, 2..4).iter().for_each(|replica| cluster.expire_watchdog(replica));
    set_stalling(&mut cluster, replicas, false);
    cluster.wait_for_checkpoint();
}

/// Sends `request_count` requests that never return, `batch_size` at a time, and allows 75 s for each.
fn assert_hanging_requests_are_aborted(cluster: Cluster, request_count: u32, batch_size: usize) {
    assert_hangs_are_aborted_within(
        cluster,
        request_count,
        batch_size,
        request_count * 75 * SECOND,
    );
}

pub fn assert_hangs_are_aborted_within(
    mut cluster: Cluster,
    request_count: u32,
    batch_size: usize,
    timeout: Duration,
) {
    let replicas = cluster.get_replicas();
    set_stalling(&mut cluster, replicas, true);
    let end = cluster.now() + timeout;
    let objects = Vec::from_iter((0..request_count.into()).map(ObjectId));
    for batch in objects.chunks(batch_size) {
        for &object in batch {
            cluster.submit_operation(CLIENT, Operation::write(object));
        }
        cluster.run_with_watchdogs(end.duration_since(cluster.now()));
    }
    let answered = cluster.get_submissions().iter().filter(|call| call.get_answer().is_some());
    let count = answered.filter(|call| *call.get_result() == Err(Failure::Aborted)).count();
    assert!(count == objects.len(), "only {count} were aborted in batches of {batch_size}");
}

#[test]
fn simultaneous_endless_loops_are_aborted_while_a_replica_is_down() {
    for batch_size in [1, 4] {
        let mut cluster = start_cluster(1);
        cluster.get_replicas().iter().for_each(|replica| cluster.set_spinning(replica));
        cluster.crash_replica(ReplicaId(3), DataLoss::None);
        assert_hanging_requests_are_aborted(cluster, 4, batch_size);
    }
}

#[test]
fn simultaneous_deadlocks_on_separate_workers_are_aborted() {
    let start = |seed| Cluster::start(Options { seed, worker_count: 2, ..Options::new(1) });
    assert_hanging_requests_are_aborted(start(1), 6, 1);
    (1..=32).for_each(|seed| assert_hanging_requests_are_aborted(start(seed), 6, 6));
}
