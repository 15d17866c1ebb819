//! Which replicas count as faulty while logs or links are slow.

use std::collections::BTreeSet;

use selex_client::{ClusterStatus, QueryError, ReplicaReport, ReplicaState};
use selex_sim::byzantine::{Behavior, Rewritten, Sender, send_at_once};
use selex_sim::{Hardware, Operation};
use selex_types::{Height, PeerMessage};

use crate::slow_ordering::{delay_log_writes, start_cluster_with_short_attempts};
use crate::*;

const LAST_REPLICA: ReplicaId = ReplicaId(3);

/// Sends no checkpoint votes, and claims the longest ordering delay.
#[derive(Debug)]
struct FalseSlowness;

impl Behavior for FalseSlowness {
    fn rewrite_peer_message(
        &self,
        _: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        match &mut message {
            PeerMessage::Heartbeat(heartbeat) => heartbeat.ordering_delay_ms = u32::MAX,
            PeerMessage::CheckpointVote(_) => return None,
            _ => {}
        }
        send_at_once(message)
    }
}

/// Unlike [`Cluster::get_cluster_status`], it counts only the votes that agreement has received.
fn get_status_with_voters(cluster: &Cluster) -> ClusterStatus {
    let reports = cluster.get_cluster_status().replicas.into_iter();
    let results = reports.map(|ReplicaReport { replica, status, .. }| {
        let mut status = status.ok_or(QueryError::Timeout { replica, timeout: Duration::ZERO })?;
        status.progress.voters = cluster.get_recent_voters(replica).unwrap();
        Ok(status)
    });
    ClusterStatus::compare_reports(results.collect())
}

/// Sends one call per second for 120 s, and returns the faulty states that the status shows meanwhile.
/// It omits `stalled`, which any 5 s without a block cause.
fn list_faults_under_load(cluster: &mut Cluster) -> BTreeSet<(u8, String)> {
    let mut faults = BTreeSet::new();
    for index in 0..120 {
        let operation = Operation { cost_us: 100, ..Operation::write(ObjectId(index)) };
        let request = cluster.prepare_operation(CLIENT, operation, Default::default());
        cluster.send_request(&request, 90 * SECOND);
        for _ in 0..10 {
            cluster.run_for(100 * MILLISECOND);
            let reports = get_status_with_voters(cluster).replicas.into_iter();
            let faulty = reports
                .filter(|report| report.state.is_faulty() && report.state != ReplicaState::Stalled);
            faults.extend(faulty.map(|report| (report.replica.0, report.describe_state())));
        }
    }
    faults
}

/// Gives the replicas' logs these write delays, and lets the timeouts and demotions settle.
fn set_log_write_delays(cluster: &mut Cluster, delays_ms: [u32; 4]) {
    for (replica, delay_ms) in cluster.get_replicas().iter().zip(delays_ms) {
        cluster.set_log_write_delay(replica, delay_ms * MILLISECOND);
    }
    cluster.run_for(90 * SECOND);
}

fn assert_no_replica_is_faulty(delays_ms: [u32; 4]) {
    let mut cluster = start_cluster_with_short_attempts(Hardware::UNLIMITED);
    set_log_write_delays(&mut cluster, delays_ms);
    assert_eq!(list_faults_under_load(&mut cluster), BTreeSet::new(), "with {delays_ms:?} ms");
}

#[test]
fn no_replica_is_faulty_while_all_logs_are_slow() {
    for delays_ms in [[1000; 4], [1000, 1000, 1000, 1500], [2500; 4]] {
        assert_no_replica_is_faulty(delays_ms);
    }
}

#[test]
fn no_replica_is_faulty_while_every_quorum_has_a_slow_log() {
    assert_no_replica_is_faulty([0, 0, 1500, 1500]);
}

#[test]
fn only_the_stopped_replica_is_faulty_while_the_quorum_needs_a_slow_log() {
    let mut cluster = start_cluster_with_short_attempts(Hardware::UNLIMITED);
    cluster.crash_replica(LAST_REPLICA, DataLoss::None);
    set_log_write_delays(&mut cluster, [0, 0, 1500, 0]);
    let expected = [(LAST_REPLICA.0, "unreachable, demoted (silent)".to_owned())];
    assert_eq!(list_faults_under_load(&mut cluster), expected.into());
}

#[test]
fn no_replica_is_faulty_on_slow_links() {
    let hardware = Hardware { one_way_delay: 800 * MILLISECOND, ..Hardware::UNLIMITED };
    let mut cluster = start_cluster_with_short_attempts(hardware);
    cluster.run_for(90 * SECOND);
    assert_eq!(list_faults_under_load(&mut cluster), BTreeSet::new());
}

#[test]
fn only_replica_with_a_slow_log_is_faulty() {
    let mut cluster = start_cluster_with_short_attempts(Hardware::UNLIMITED);
    cluster.set_log_write_delay(LAST_REPLICA, 1500 * MILLISECOND);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_demoted(), ReplicaSet::single(LAST_REPLICA));
    let status = cluster.get_cluster_status();
    assert_eq!(status.faulty_count, 1);
    assert!(status.replicas[LAST_REPLICA.index()].state.is_faulty());
}

#[test]
fn false_ordering_delay_does_not_postpone_a_demotion() {
    for (log_write_delay, timeout) in [(Duration::ZERO, 7 * SECOND), (SECOND, 40 * SECOND)] {
        let mut cluster = start_cluster_with_short_attempts(Hardware::UNLIMITED);
        delay_log_writes(&mut cluster, log_write_delay);
        cluster.add_behavior(LAST_REPLICA, FalseSlowness);
        cluster.run_for(timeout);
        assert_eq!(cluster.get_demoted(), ReplicaSet::single(LAST_REPLICA));
    }
}

#[test]
fn replica_that_is_cut_off_from_a_slow_cluster_is_reported_and_catches_up() {
    let mut cluster = start_cluster_with_short_attempts(Hardware::UNLIMITED);
    delay_log_writes(&mut cluster, SECOND);
    cluster.partition_network(ReplicaSet::single(LAST_REPLICA));
    cluster.run_for(5500 * MILLISECOND);
    assert!(cluster.get_cluster_status().replicas[LAST_REPLICA.index()].state.is_faulty());
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.get_demoted(), ReplicaSet::single(LAST_REPLICA));
    cluster.restore_links();
    cluster.run_until(120 * SECOND, Cluster::check_health);
    assert!(cluster.get_status(LAST_REPLICA).counters.state_sync_count > 0);
}

#[test]
fn replica_with_an_old_checkpoint_is_catching_up_whatever_it_claims() {
    let mut cluster = start_cluster(1);
    cluster.wait_until_healthy();
    let old_status = cluster.get_status(LAST_REPLICA);
    cluster.pause_replica(LAST_REPLICA);
    cluster.run_for(7 * SECOND);
    let mut results: Vec<_> =
        (0..3).map(|index| Ok(cluster.get_status(ReplicaId(index)))).collect();
    assert!(old_status.is_ready && old_status.stable_height > Height(0));
    results.push(Ok(old_status));
    let status = ClusterStatus::compare_reports(results);
    assert_eq!(status.replicas[LAST_REPLICA.index()].state, ReplicaState::CatchingUp);
}
