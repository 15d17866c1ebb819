//! Who is demoted, and who returns.

use selex_faults::Faults;
use selex_sim::Operation;
use selex_sim::byzantine::{Behavior, FalseHeights, FalseReports, Rewritten, Sender};
use selex_types::{AccessMode, PeerMessage};

use crate::*;

#[test]
fn faulty_replica_is_demoted_executes_nothing_and_returns_once_it_is_correct() {
    let mut cluster = start_cluster(1);
    let faulty_replica = ReplicaId(2);
    cluster.add_behavior(faulty_replica, Faults { wrong_result: true, ..Faults::default() });
    cluster.run_workload(5 * SECOND, 50);
    assert_eq!(cluster.get_demoted(), ReplicaSet::single(faulty_replica));
    let execution_count = cluster.get_status(faulty_replica).counters.execution_count;
    cluster.run_workload(2 * SECOND, 50);
    assert_eq!(cluster.get_status(faulty_replica).counters.execution_count, execution_count);
    cluster.make_correct(faulty_replica);
    cluster.wait_until_settled();
}

#[test]
fn replica_that_voted_for_false_heights_returns() {
    let mut cluster = start_cluster(1);
    cluster.add_behavior(ReplicaId(2), FalseHeights);
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.get_demoted(), ReplicaSet::single(ReplicaId(2)));
    cluster.make_correct(ReplicaId(2));
    cluster.wait_until_settled();
}

#[test]
fn f_false_reporters_demote_no_one_until_they_go_silent() {
    let mut cluster = start_cluster(2);
    let reporters = ReplicaSet::all(2);
    reporters.iter().for_each(|reporter| cluster.add_behavior(reporter, FalseReports));
    cluster.run_workload(6 * SECOND, 20);
    // The reporters choose their subjects at random, and reports expire.
    cluster.run_until(30 * SECOND, |cluster| {
        let replicas = &cluster.get_stable_snapshot().control().replicas;
        assert!(replicas[2..].iter().all(|record| record.demotion_count == 0));
        let is_accused_by_both = replicas[2..].iter().all(|record| record.reports.len() == 2);
        is_accused_by_both.then_some(()).ok_or("a replica has fewer than 2 reports".into())
    });
    crash_replicas(&mut cluster, reporters, DataLoss::None);
    cluster.wait_until_demoted(reporters);
}

#[test]
fn silent_replicas_displace_demoted_correct_ones() {
    let mut cluster = start_cluster(2);
    let (faulty, correct) = (get_ranked(&cluster, 0..2), get_ranked(&cluster, 2..4));
    // Repeated demotions make the backoff outlast the end of the test.
    for _ in 0..4 {
        cluster.wait_until_demoted(ReplicaSet::EMPTY);
        cluster.partition_network(correct);
        cluster.wait_until_demoted(correct);
        cluster.restore_links();
    }
    cluster.run_for(SECOND);
    crash_replicas(&mut cluster, faulty, DataLoss::None);
    assert!(cluster.wait_until_demoted(faulty) < 4 * SECOND);
}

#[test]
fn two_copies_of_one_key_count_once() {
    let mut cluster = start_cluster(1);
    let faulty_replica = cluster.rank_replicas(OBJECT)[0];
    cluster.add_twin(faulty_replica, cluster.get_replicas());
    cluster.add_behavior(faulty_replica, Faults { equivocate: true, ..Faults::default() });
    measure_max_latency(&mut cluster, 5 * SECOND);
    assert_eq!(cluster.sum_statuses(|status| u64::from(status.counters.execution_count > 0)), 5);
    cluster.make_correct(faulty_replica);
    cluster.wait_until_settled();
}

#[test]
fn more_than_f_replicas_without_workers_do_not_displace_each_other() {
    let mut cluster = start_cluster(3);
    for replica in ReplicaSet::all(5).iter() {
        cluster.crash_worker(replica, cluster.get_workers(replica)[0]);
    }
    cluster.run_for(20 * SECOND);
    let demotion_count = cluster.get_status(ReplicaId(9)).counters.demotion_count;
    assert!((3..=5).contains(&demotion_count), "{demotion_count} demotions");
    ReplicaSet::all(5).iter().for_each(|replica| cluster.resume_replica(replica));
    assert!(cluster.wait_until_demoted(ReplicaSet::EMPTY) < 10 * SECOND);
}

/// Sends wrong receipts, and correct checkpoint votes.
#[derive(Clone, Copy, Debug)]
struct WrongReceipts;

impl Behavior for WrongReceipts {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        recipient: ReplicaId,
        message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        let wrong_result = matches!(message, PeerMessage::Receipts(_));
        Faults { wrong_result, ..Faults::default() }
            .rewrite_peer_message(sender, recipient, message)
    }
}

/// A demoted replica still executes writes of shared objects. Without them, only probes reach it.
fn run_unshared_writes(cluster: &mut Cluster) {
    for index in 0..2000 {
        let objects = [index % 19, 20 + index % 17].map(ObjectId);
        cluster.submit_operation(CLIENT, Operation::new(AccessMode::Write, objects));
        cluster.run_for(30 * MILLISECOND);
    }
}

fn run_mixed_workload(cluster: &mut Cluster) {
    cluster.run_workload(60 * SECOND, 100);
}

fn assert_demoted_while_lying(behavior: impl Behavior + Copy + 'static) {
    for run_workload in [run_mixed_workload, run_unshared_writes] {
        let mut cluster = start_cluster(1);
        let liar = ReplicaId(2);
        cluster.add_behavior(liar, behavior);
        run_workload(&mut cluster);
        assert_eq!(cluster.get_status(ReplicaId(0)).counters.demotion_count, 1);
        assert_eq!(cluster.get_demoted(), ReplicaSet::single(liar));
        cluster.make_correct(liar);
        assert!(cluster.wait_until_demoted(ReplicaSet::EMPTY) < 12 * SECOND);
    }
}

#[test]
fn replica_is_not_restored_while_it_sends_wrong_receipts() {
    assert_demoted_while_lying(WrongReceipts);
}

#[test]
fn replica_is_not_restored_while_it_serves_wrong_bytes() {
    assert_demoted_while_lying(Faults { wrong_object: true, ..Faults::default() });
}
