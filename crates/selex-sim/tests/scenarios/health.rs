//! Disks that are lost as soon as status shows every replica as healthy.

use selex_client::{ClusterStatus, Health, PartialOutage, ReplicaState};
use selex_sim::byzantine::{Behavior, Rewritten, Sender, send_at_once};
use selex_sim::{AgreementKind, Operation};
use selex_types::{DiskSpace, Heartbeat, Height, PeerMessage, RecoveryStatus, WorkerId};

use crate::*;

/// Reports no progress, as if an old disk were current.
#[derive(Debug)]
struct InitialHeights;

impl Behavior for InitialHeights {
    fn rewrite_peer_message(
        &self,
        _: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        if let PeerMessage::Heartbeat(heartbeat) = &mut message {
            *heartbeat = Heartbeat { is_ready: true, ..Heartbeat::default() };
        }
        send_at_once(message)
    }
}

fn run_workload_until_healthy(cluster: &mut Cluster) {
    cluster.run_until(30 * SECOND, |cluster| {
        cluster.run_workload(20 * MILLISECOND, 100);
        cluster.check_health()
    });
}

/// Returns a cluster in which every replica has a backup from before the stable checkpoint.
fn start_cluster_with_old_backups(options: Options) -> Cluster {
    let mut cluster = Cluster::start(options);
    run_workload_until_healthy(&mut cluster);
    cluster.get_replicas().iter().for_each(|replica| cluster.back_up(replica));
    cluster.run_workload(SECOND, 50);
    cluster.wait_for_checkpoint();
    cluster
}

#[test]
fn rollbacks_and_wipes_move_as_soon_as_all_replicas_are_healthy() {
    for (max_faults, agreement) in
        [(1, AgreementKind::Model), (1, AgreementKind::Simplex), (3, AgreementKind::Model)]
    {
        let mut cluster =
            start_cluster_with_old_backups(Options { agreement, ..Options::new(max_faults) });
        let losses = [DataLoss::Rollback, DataLoss::Wipe].into_iter().cycle();
        for (group, loss) in cluster.rank_replicas(OBJECT).chunks(max_faults).zip(losses) {
            restart_replicas(&mut cluster, group.iter().copied().collect(), loss);
            run_workload_until_healthy(&mut cluster);
        }
        cluster.wait_until_settled();
    }
}

#[test]
fn worker_disk_losses_move_as_soon_as_all_replicas_are_healthy() {
    for worker_count in [1, 2] {
        let mut cluster =
            start_cluster_with_old_backups(Options { worker_count, ..Options::new(1) });
        let losses = [DataLoss::Rollback, DataLoss::Wipe].into_iter().cycle();
        for (replica, loss) in cluster.rank_replicas(OBJECT).into_iter().zip(losses) {
            cluster.lose_worker_disk(replica, cluster.get_workers(replica)[0], loss);
            cluster.resume_replica(replica);
            run_workload_until_healthy(&mut cluster);
        }
        cluster.wait_until_settled();
    }
}

#[test]
fn restarted_replica_is_ready_but_not_healthy_until_a_new_checkpoint_is_stable() {
    let mut cluster = start_cluster_with_old_backups(Options::new(2));
    let [restarted, liar] = [0, 6].map(|rank| cluster.rank_replicas(OBJECT)[rank]);
    cluster.add_behavior(liar, InitialHeights);
    cluster.set_history_stalled(true);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    restart_replicas(&mut cluster, ReplicaSet::single(restarted), DataLoss::None);
    cluster.run_for(3 * SECOND);
    assert!(cluster.get_status(restarted).is_ready);
    for report in cluster.get_cluster_status().replicas {
        let is_repairing = [restarted, liar].contains(&report.replica);
        let expected = if is_repairing { ReplicaState::Repairing } else { ReplicaState::Healthy };
        assert_eq!(report.state, expected, "replica {}", report.replica);
        assert!(report.status.unwrap().list_faulty_replicas().contains(restarted));
    }
    cluster.set_history_stalled(false);
    assert!(cluster.wait_until_healthy() < 3 * SECOND);
}

#[test]
fn substitute_that_lost_its_disk_is_healthy_only_once_its_copies_exist_again() {
    let cases = [(1, 1, DataLoss::Rollback), (1, 0, DataLoss::Wipe), (3, 3, DataLoss::Rollback)];
    for (max_faults, max_standby_count, loss) in cases {
        let options = Options { max_standby_count, ..Options::new(max_faults) };
        let mut cluster = Cluster::start(options);
        cluster.wait_until_healthy();
        cluster.get_replicas().iter().for_each(|replica| cluster.back_up(replica));
        let paused = get_ranked(&cluster, 1..max_faults + 1);
        paused.iter().for_each(|replica| cluster.pause_replica(replica));
        // The substitutes can then repair their own buckets without the paused replicas.
        for object in (0..40).map(ObjectId) {
            cluster.call_operation(CLIENT, Operation::write(object)).unwrap();
        }
        cluster.wait_for_checkpoint();
        // The peers prune the blocks, so that an old disk does not execute them again.
        cluster.run_for(12 * SECOND);
        let substitutes = get_ranked(&cluster, max_faults + 1..2 * max_faults + 1);
        restart_replicas(&mut cluster, substitutes, loss);
        cluster.run_until(30 * SECOND, |cluster| {
            let result = cluster.check_health();
            if cluster.get_faulty().is_empty() { Ok(()) } else { result }
        });
        let maintainer = get_ranked(&cluster, 0..1);
        restart_replicas(&mut cluster, maintainer, DataLoss::Wipe);
        paused.iter().for_each(|replica| cluster.resume_replica(replica));
        cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
        cluster.wait_until_settled();
    }
}

#[test]
fn restart_among_complete_maintainers_copies_nothing() {
    let mut cluster = Cluster::start(Options { max_standby_count: 0, ..Options::new(2) });
    cluster.wait_until_healthy();
    restart_replicas(&mut cluster, ReplicaSet::single(ReplicaId(0)), DataLoss::None);
    cluster.wait_until_healthy();
    cut_power(&mut cluster);
    cluster.wait_until_healthy();
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.take_fetches(), []);
}

#[test]
fn false_start_height_changes_the_state_of_no_other_replica() {
    let cluster = start_cluster_with_old_backups(Options::new(1));
    let reports = cluster.get_cluster_status().replicas.into_iter();
    let mut statuses: Vec<_> = reports.map(|report| report.status.unwrap()).collect();
    // Replica 0 is one checkpoint ahead of the other correct ones.
    let next_height = Some(statuses[0].applied_height.next());
    statuses[0].recovery.complete_height = next_height;
    statuses[3].recovery =
        RecoveryStatus { start_height: next_height, complete_height: Some(Height(u64::MAX)) };
    let status = ClusterStatus::compare_reports(statuses.into_iter().map(Ok).collect());
    let states: Vec<_> = status.replicas[..3].iter().map(|report| report.state).collect();
    assert_eq!(states, [ReplicaState::Healthy; 3]);
}

#[test]
fn requests_that_the_order_alone_decides_are_progress() {
    let mut cluster =
        Cluster::start(Options { agreement: AgreementKind::Simplex, ..Options::new(1) });
    for _ in 0..2000 {
        cluster.submit_operation(CLIENT, Operation::read(ObjectId(1000)));
        cluster.run_for(2 * MILLISECOND);
    }
    assert!(cluster.get_status(ReplicaId(0)).applied_sequence.0 > 1900);
    assert_eq!(cluster.get_cluster_status().health, Health::Serving);
}

#[test]
fn start_without_one_replica_copies_its_objects_only_to_disks_with_space() {
    let options = Options {
        max_standby_count: 0,
        object_count: 200,
        mean_object_bytes: Some(3_000_000),
        ..Options::new(1)
    };
    let mut cluster = Cluster::start(options);
    for object in (0..200).map(ObjectId) {
        cluster.call_operation(CLIENT, Operation::write(object)).unwrap();
    }
    cluster.wait_until_settled();
    let (replica, all) = (ReplicaId(0), cluster.get_replicas());
    let version_count = cluster.count_stored_versions(replica);
    cluster.set_disk_space(replica, WorkerId(0), DiskSpace::Critical);
    crash_replicas(&mut cluster, all, DataLoss::None);
    all.without(ReplicaId(3)).iter().for_each(|replica| cluster.resume_replica(replica));
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.count_stored_versions(replica), version_count);
    assert_eq!(cluster.get_cluster_status().replicas[0].state, ReplicaState::Repairing);
    cluster.resume_replica(ReplicaId(3));
    cluster.wait_until_healthy();
}

/// Returns a cluster in which the workers that hold `OBJECT` have just crashed.
fn start_cluster_without_holders() -> Cluster {
    let mut cluster =
        Cluster::start(Options { worker_count: 2, max_standby_count: 0, ..Options::new(1) });
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.wait_until_settled();
    for replica in cluster.get_maintainers(OBJECT).iter() {
        cluster.crash_worker(replica, cluster.find_storing_worker(replica, OBJECT).unwrap());
    }
    cluster
}

#[test]
fn bucket_without_a_holder_is_a_partial_outage() {
    let mut cluster = start_cluster_without_holders();
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_cluster_status().health, Health::PartialOutage(PartialOutage::NoHolder));
    cluster.get_maintainers(OBJECT).iter().for_each(|replica| cluster.resume_replica(replica));
    cluster.wait_until_healthy();
    assert_eq!(cluster.get_cluster_status().health, Health::Serving);
}

#[test]
fn overdue_request_is_a_partial_outage_although_a_liar_claims_its_bucket() {
    let mut cluster = start_cluster_without_holders();
    let maintainers = cluster.get_maintainers(OBJECT);
    let has_holder = |&object: &ObjectId| cluster.get_maintainers(object) != maintainers;
    let other_object = (0..).map(ObjectId).find(has_holder).unwrap();
    cluster.submit_operation(CLIENT, Operation::read(OBJECT));
    let mut get_health_after = |duration_s| {
        for _ in 0..2 * duration_s {
            cluster.submit_operation(CLIENT, Operation::read(other_object));
            cluster.run_for(SECOND / 2);
        }
        let reports = cluster.get_cluster_status().replicas.into_iter();
        let mut statuses: Vec<_> = reports.filter_map(|report| report.status).collect();
        statuses[0].absent_buckets = Default::default();
        ClusterStatus::compare_reports(statuses.into_iter().map(Ok).collect()).health
    };
    assert_eq!(get_health_after(8), Health::Serving);
    assert_eq!(get_health_after(4), Health::PartialOutage(PartialOutage::OverdueRequest));
}

#[test]
fn request_that_stays_unfinished_after_a_restart_is_a_partial_outage() {
    let mut cluster = start_cluster(1);
    let running = cluster.get_replicas().without(ReplicaId(3));
    cluster.crash_replica(ReplicaId(3), DataLoss::None);
    crate::stalls::set_stalling(&mut cluster, running, true);
    cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.run_for(3 * SECOND);
    restart_replicas(&mut cluster, running, DataLoss::None);
    for (duration, expected) in [(5 * SECOND, false), (8 * SECOND, true)] {
        cluster.run_for(duration);
        for replica in running.iter() {
            assert_eq!(cluster.get_status(replica).progress.has_overdue_request, expected);
        }
    }
}

#[test]
fn request_that_keeps_ending_the_processes_is_overdue_soon_after_each_restart() {
    let mut cluster = start_cluster(1);
    let running = cluster.get_replicas().without(ReplicaId(3));
    crate::aborts::hang_request_without(&mut cluster, ReplicaId(3));
    cluster.run_for(3 * SECOND);
    for replica in running.iter() {
        assert!(cluster.get_status(replica).progress.has_overdue_request, "replica {replica}");
    }
}

#[test]
fn start_and_tolerated_worker_failure_are_no_partial_outage() {
    let mut cluster = Cluster::start(Options { worker_count: 2, ..Options::new(1) });
    cluster.run_workload(SECOND, 50);
    cut_power(&mut cluster);
    for step in 0..200 {
        if step == 100 {
            cluster.crash_worker(ReplicaId(0), WorkerId(0));
        }
        cluster.run_workload(50 * MILLISECOND, 50);
        let health = cluster.get_cluster_status().health;
        assert!(!matches!(health, Health::PartialOutage(_)), "{health:?} in step {step}");
    }
    assert_eq!(cluster.get_cluster_status().health, Health::Serving);
}
