//! Replicas that fall behind, and outages.

use std::cell::RefCell;
use std::rc::Rc;

use selex_sim::byzantine::{
    Behavior, FalseHeights, PrivateCertificates, Rewritten, Sender, Traffic, Withhold, send_at_once,
};
use selex_sim::{Conditions, Operation};
use selex_types::limits::{MAX_REPLY_BYTES, SYNC_CHUNK_BYTES};
use selex_types::{
    BucketId, PeerMessage, Snapshot, SyncResponse, Timestamp, get_bucket_partitions,
};

use crate::*;

const LAGGARD: ReplicaId = ReplicaId(0);

/// Serves chunks of the right length with wrong bytes.
#[derive(Debug)]
struct WrongChunks;

impl Behavior for WrongChunks {
    fn rewrite_peer_message(
        &self,
        _: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        if let PeerMessage::SyncResponse(SyncResponse::Chunk { bytes: Some(bytes), .. }) =
            &mut message
        {
            *bytes = bytes.iter().map(|byte| !byte).collect();
        }
        send_at_once(message)
    }
}

/// Models a request rate at which queries for old receipts are slower than a state sync.
#[derive(Debug)]
struct NoReceiptQueries;

impl Behavior for NoReceiptQueries {
    fn rewrite_peer_message(
        &self,
        _: &mut Sender,
        _: ReplicaId,
        message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        match message {
            PeerMessage::ReceiptQuery(_) => None,
            message => send_at_once(message),
        }
    }
}

/// Runs the workload until [`LAGGARD`] is ready and current, and returns how long that took.
fn measure_rejoin_time(cluster: &mut Cluster) -> Duration {
    let start = cluster.now();
    cluster.run_until(10 * SECOND, |cluster| {
        cluster.run_workload(100 * MILLISECOND, 50);
        let (status, stable) = (cluster.get_status(LAGGARD), cluster.get_stable_snapshot());
        let is_current = status.is_ready && status.applied_height >= stable.position().height;
        is_current.then_some(()).ok_or("the replica is behind".into())
    });
    cluster.now().duration_since(start)
}

fn wipe_laggard_after_workload(cluster: &mut Cluster) {
    cluster.run_workload(2 * SECOND, 50);
    restart_replicas(cluster, ReplicaSet::single(LAGGARD), DataLoss::Wipe);
}

#[test]
fn long_pause_ends_with_one_sync_and_no_replay() {
    let mut cluster = start_cluster(1);
    cluster.pause_replica(LAGGARD);
    cluster.run_workload(20 * SECOND, 100);
    cluster.resume_replica(LAGGARD);
    assert!(measure_rejoin_time(&mut cluster) < 2 * SECOND);
    let status = cluster.get_status(LAGGARD);
    assert_eq!(status.counters.state_sync_count, 1);
    assert!(status.counters.execution_count < 20 && status.stored_request_count < 300);
    cluster.wait_until_settled();
}

#[test]
fn deep_lag_with_tiny_queues_and_caches_converges() {
    let mut cluster =
        Cluster::start(Options { queue_length: 4, cache_bytes: 1, ..Options::new(1) });
    cluster.pause_replica(LAGGARD);
    cluster.run_workload(6 * SECOND, 400);
    assert_eq!(cluster.get_status(LAGGARD).applied_sequence.0, 0);
    cluster.resume_replica(LAGGARD);
    assert!(measure_rejoin_time(&mut cluster) < 2 * SECOND);
    cluster.wait_until_settled();
}

#[test]
fn sync_that_outlasts_several_checkpoints_converges() {
    let mut cluster = start_cluster(1);
    cluster.set_conditions(Conditions { chunk_delay: 3 * SECOND, ..Conditions::default() });
    wipe_laggard_after_workload(&mut cluster);
    assert!(measure_rejoin_time(&mut cluster) > 3 * SECOND);
}

#[test]
fn sync_survives_the_crash_of_each_source_in_turn() {
    let mut cluster = start_cluster(2);
    cluster.set_conditions(Conditions { chunk_delay: 200 * MILLISECOND, ..Conditions::default() });
    wipe_laggard_after_workload(&mut cluster);
    cluster.run_for(100 * MILLISECOND);
    for source in (1..7).map(ReplicaId) {
        assert_eq!(cluster.get_status(LAGGARD).counters.state_sync_count, 0);
        cluster.crash_replica(source, DataLoss::None);
        cluster.run_for(40 * MILLISECOND);
        cluster.resume_replica(source);
    }
    cluster.crash_replica(ReplicaId(1), DataLoss::None);
    assert!(measure_rejoin_time(&mut cluster) < 3 * SECOND);
}

#[test]
fn false_heights_and_wrong_tables_do_not_stall_a_sync() {
    let mut cluster = start_cluster(3);
    cluster.add_behavior(ReplicaId(1), WrongChunks);
    cluster.add_behavior(ReplicaId(2), FalseHeights);
    wipe_laggard_after_workload(&mut cluster);
    assert!(measure_rejoin_time(&mut cluster) < 3 * SECOND);
    assert!(cluster.get_status(LAGGARD).suspected.contains(ReplicaId(1)));
    assert!(cluster.get_replicas().iter().all(|replica| cluster.get_status(replica).is_ready));
}

#[test]
fn certificates_that_only_a_faulty_peer_has_do_not_stall_a_sync() {
    let mut options = Options::new(2);
    options.tuning.max_prompt_copy_count = 0;
    let mut cluster = Cluster::start(options);
    let (liar, laggard) = (ReplicaId(6), ReplicaSet::single(LAGGARD));
    cluster.add_behavior(liar, PrivateCertificates(laggard));
    cluster.crash_replica(LAGGARD, DataLoss::None);
    cluster.run_workload(30 * SECOND, 50);
    // The first certificate comes from the liar.
    cluster.cut_links(cluster.get_replicas().without(liar), laggard);
    cluster.resume_replica(LAGGARD);
    cluster.run_workload(SECOND, 50);
    cluster.restore_links();
    cluster.run_workload(3 * SECOND, 50);
    assert!(cluster.get_status(LAGGARD).counters.state_sync_count > 0);
}

#[test]
fn table_of_several_chunks_is_synced_despite_loss_and_a_faulty_peer() {
    let mut cluster = start_cluster(2);
    let operation =
        Operation { max_reply_bytes: MAX_REPLY_BYTES as u32, ..Operation::write(OBJECT) };
    for _ in 0..50 {
        cluster.submit_operation(ClientId(3), operation.clone());
    }
    cluster.wait_for_all_answers();
    cluster.wait_for_checkpoint();
    let partitions = cluster.get_stable_snapshot().partitions();
    assert!(partitions.iter().any(|partition| partition.len() > 3 * SYNC_CHUNK_BYTES));
    cluster.add_behavior(ReplicaId(1), WrongChunks);
    cluster.set_conditions(Conditions { loss_probability: 0.2, ..Conditions::default() });
    restart_replicas(&mut cluster, ReplicaSet::single(LAGGARD), DataLoss::Wipe);
    cluster.wait_until_ready(ReplicaSet::single(LAGGARD));
}

#[test]
fn replica_that_adopted_delta_tables_merges_them_as_the_others_do() {
    let mut cluster = Cluster::start(Options { object_count: 400, ..Options::new(1) });
    let partitions = (0..cluster.get_stable_snapshot().bucket_count()).map(BucketId);
    let (bases, deltas): (Vec<_>, Vec<_>) =
        partitions.map(|bucket| get_bucket_partitions(bucket).into()).unzip();
    let get_tables = |snapshot: &Snapshot, indexes: &[usize]| -> Vec<_> {
        indexes.iter().map(|&index| snapshot.partitions()[index].clone()).collect()
    };
    wipe_laggard_after_workload(&mut cluster);
    measure_rejoin_time(&mut cluster);
    let adopted = cluster.get_stable_snapshot().clone();
    assert!(get_tables(&adopted, &deltas).iter().any(|delta| !delta.is_empty()));
    // Every later checkpoint needs the vote of the replica that has caught up.
    cluster.pause_replica(ReplicaId(1));
    cluster.run_workload(5 * SECOND, 50);
    cluster.wait_for_all_answers();
    cluster.wait_for_checkpoint();
    assert_ne!(get_tables(cluster.get_stable_snapshot(), &bases), get_tables(&adopted, &bases));
    assert_eq!(cluster.get_status(LAGGARD).counters.state_sync_count, 1);
}

#[test]
fn slow_sync_retains_the_outcomes_that_were_certified_meanwhile() {
    let mut cluster = start_cluster(1);
    cluster.add_behavior(LAGGARD, NoReceiptQueries);
    cluster.set_conditions(Conditions { chunk_delay: 3 * SECOND, ..Conditions::default() });
    for worker in cluster.get_workers(LAGGARD) {
        cluster.destroy_worker(LAGGARD, worker);
    }
    cluster.partition_network(ReplicaSet::single(LAGGARD));
    cluster.run_workload(5 * SECOND, 50);
    cluster.restore_links();
    cluster.run_workload(20 * SECOND, 50);
    let before = cluster.get_status(LAGGARD).counters;
    cluster.run_workload(15 * SECOND, 50);
    let after = cluster.get_status(LAGGARD).counters;
    assert!(before.state_sync_count > 0);
    assert_eq!(after.state_sync_count, before.state_sync_count);
    assert!(after.stable_checkpoint_count > before.stable_checkpoint_count + 5);
}

const CHECKPOINT_VOTE_DELAY: Duration = Duration::from_secs(10);

/// Restarts [`LAGGARD`] while checkpoints become stable after [`CHECKPOINT_VOTE_DELAY`].
fn restart_laggard_with_late_checkpoints() -> Cluster {
    let mut cluster = start_cluster(1);
    cluster.add_behavior(LAGGARD, NoReceiptQueries);
    cluster.set_conditions(Conditions {
        checkpoint_vote_delay: CHECKPOINT_VOTE_DELAY,
        ..Conditions::default()
    });
    // At a high rate, a replica cannot execute the requests whose receipts it has missed either.
    for worker in cluster.get_workers(LAGGARD) {
        cluster.destroy_worker(LAGGARD, worker);
    }
    cluster.crash_replica(LAGGARD, DataLoss::None);
    cluster.run_workload(20 * SECOND, 50);
    cluster.resume_replica(LAGGARD);
    cluster
}

/// Returns how many checkpoints [`LAGGARD`] installs before one of its own becomes stable.
pub fn count_installs_with_late_checkpoints() -> u64 {
    let mut cluster = restart_laggard_with_late_checkpoints();
    cluster.run_until(2 * CHECKPOINT_VOTE_DELAY, |cluster| {
        cluster.run_workload(100 * MILLISECOND, 50);
        let counters = cluster.get_status(LAGGARD).counters;
        (counters.stable_checkpoint_count > 0)
            .then_some(())
            .ok_or("the replica has built no stable checkpoint".into())
    });
    cluster.get_status(LAGGARD).counters.state_sync_count
}

/// See journal/bugs/scale-2-scale-3-restart-and-second-demotion.md.
#[test]
fn old_stable_checkpoints_cause_no_further_installs() {
    let install_count = count_installs_with_late_checkpoints();
    assert!(install_count <= 2, "{install_count} checkpoints were installed");
}

#[test]
fn replica_installs_an_old_checkpoint_if_no_later_one_becomes_stable() {
    let mut cluster = restart_laggard_with_late_checkpoints();
    cluster.run_workload(4 * SECOND, 50);
    cluster.set_conditions(Conditions {
        checkpoint_vote_delay: 100 * SECOND,
        ..Conditions::default()
    });
    cluster.run_workload(24 * SECOND, 50);
    let [own, peer] = [LAGGARD, ReplicaId(1)].map(|it| cluster.get_status(it).stable_height);
    assert_eq!(own, peer);
}

/// Records when each manifest is sent.
#[derive(Debug)]
struct ManifestRecorder(Rc<RefCell<Vec<Timestamp>>>);

impl Behavior for ManifestRecorder {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        _: ReplicaId,
        message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        if matches!(message, PeerMessage::SyncResponse(SyncResponse::Checkpoint { .. })) {
            self.0.borrow_mut().push(sender.now);
        }
        send_at_once(message)
    }
}

#[test]
fn manifest_is_not_requested_again_while_a_slow_link_transmits_it() {
    let (mut cluster, send_times) = (start_cluster(1), Rc::<RefCell<Vec<_>>>::default());
    cluster.add_behavior(ReplicaId(1), ManifestRecorder(send_times.clone()));
    cluster.add_behavior(
        ReplicaId(1),
        Withhold { delay: Some(SECOND), ..Withhold::drop_all(Traffic::SyncResponses) },
    );
    cluster.cut_links([2, 3].map(ReplicaId).into_iter().collect(), ReplicaSet::single(LAGGARD));
    cluster.crash_replica(LAGGARD, DataLoss::None);
    cluster.run_workload(15 * SECOND, 10);
    cluster.resume_replica(LAGGARD);
    cluster.run_for(5 * SECOND);
    cluster.restore_links();
    measure_rejoin_time(&mut cluster);
    let times = send_times.borrow();
    assert!(
        times.len() > 1 && times.is_sorted_by(|&earlier, &later| earlier + SECOND <= later),
        "{times:?}"
    );
}

#[test]
fn rolled_back_replica_catches_up() {
    let mut cluster = start_cluster(1);
    cluster.back_up(LAGGARD);
    cluster.run_workload(12 * SECOND, 50);
    restart_replicas(&mut cluster, ReplicaSet::single(LAGGARD), DataLoss::Rollback);
    assert!(measure_rejoin_time(&mut cluster) < 2 * SECOND);
    assert_eq!(cluster.get_status(LAGGARD).counters.state_sync_count, 1);
    cluster.wait_until_settled();
}

#[test]
fn service_resumes_when_one_of_three_long_absent_replicas_replaces_a_fourth() {
    let mut cluster = start_cluster(3);
    crash_replicas(&mut cluster, ReplicaSet::all(3), DataLoss::UnsyncedWrites);
    cluster.run_workload(15 * SECOND, 30);
    cluster.crash_replica(ReplicaId(3), DataLoss::UnsyncedWrites);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_submission(request).get_answer(), None);
    cluster.resume_replica(LAGGARD);
    assert!(cluster.wait_for_all_answers() < 3 * SECOND);
    cluster.wait_for_checkpoint();
}

#[test]
fn timeouts_return_to_normal_after_heavy_loss() {
    let mut cluster = start_cluster(2);
    cluster.set_conditions(Conditions { loss_probability: 0.6, ..Conditions::default() });
    cluster.run_workload(15 * SECOND, 50);
    cluster.set_conditions(Conditions::default());
    assert!(cluster.wait_for_all_answers() + cluster.wait_for_checkpoint() < 5 * SECOND);
    cluster.run_workload(3 * SECOND, 50);
    cluster.crash_replica(cluster.get_maintainers(OBJECT).iter().next().unwrap(), DataLoss::None);
    assert!(measure_max_latency(&mut cluster, 2 * SECOND) < 500 * MILLISECOND);
}

#[test]
fn recovery_after_a_long_outage_is_quick() {
    let mut cluster = start_cluster(1);
    cluster.run_workload(SECOND, 200);
    cluster.partition_network(ReplicaSet::all(2));
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.run_for(120 * SECOND);
    assert_eq!(cluster.get_submission(request).get_answer(), None);
    cluster.restore_links();
    assert!(cluster.wait_for_all_answers() < SECOND);
    cluster.crash_replica(LAGGARD, DataLoss::None);
    assert!(measure_max_latency(&mut cluster, 2 * SECOND) < SECOND);
}

#[test]
fn expired_checkpoint_becomes_stable_if_the_peers_have_no_later_one() {
    let mut cluster = start_cluster(1);
    let misses_checkpoints = ReplicaSet::single(LAGGARD);
    cluster.set_conditions(Conditions { misses_checkpoints, ..Conditions::default() });
    cluster.run_workload(10 * SECOND, 20);
    cluster.set_history_stalled(true);
    cluster.run_workload(70 * SECOND, 20);
    let expected = cluster.get_stable_snapshot().position().height;
    assert!(cluster.get_status(LAGGARD).stable_height < expected);
    cluster.set_conditions(Conditions::default());
    cluster.run_for(10 * SECOND);
    let status = cluster.get_status(LAGGARD);
    // An install would discard the outcomes after the checkpoint.
    assert_eq!((status.stable_height, status.counters.state_sync_count), (expected, 0));
    cluster.set_history_stalled(false);
    cluster.run_workload(5 * SECOND, 20);
    assert!(cluster.get_status(LAGGARD).stable_height > expected);
}
