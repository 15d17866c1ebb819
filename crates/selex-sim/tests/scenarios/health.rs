//! Disks that are lost as soon as status shows every replica as healthy.

use selex_client::ReplicaState;
use selex_sim::byzantine::{Behavior, Rewritten, Sender, send_at_once};
use selex_sim::{AgreementKind, Operation};
use selex_types::{Heartbeat, PeerMessage};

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
