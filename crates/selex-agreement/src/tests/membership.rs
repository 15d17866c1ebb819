//! Changes of one slot's key.

use selex_types::ReplicaId;

use super::cluster::Cluster;
use super::millis;

async fn wait_for_epoch(cluster: &mut Cluster, index: usize, epoch: u64) {
    let has_started = |cluster: &Cluster| cluster.get_status(index).epoch == epoch;
    cluster.wait_until(millis(3000), "the epoch", has_started).await;
}

#[tokio::test(start_paused = true)]
async fn new_machine_takes_over_a_slot_and_the_old_key_no_longer_votes() {
    let mut cluster = Cluster::start(4, 1).await;
    let membership = cluster.replace_key(3, 100);
    assert!(cluster.measure_max_latency(millis(2000)).await < millis(60));
    assert_eq!(cluster.get_status(3).epoch, 1);
    assert!(!cluster.get_status(3).is_voting);
    cluster.crash_instance(3);
    let replacement = cluster.add_instance(ReplicaId(3), 100);
    cluster.restart_with_memberships(replacement, vec![membership]);
    cluster.wait_for_recovery(millis(1000)).await;
    cluster.crash_instance(0);
    assert!(cluster.measure_max_latency(millis(1000)).await < millis(200));
}

#[tokio::test(start_paused = true)]
async fn new_epoch_starts_when_its_first_quorum_needs_the_new_machine() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.crash_instance(0);
    let membership = cluster.replace_key(3, 100);
    wait_for_epoch(&mut cluster, 1, 1).await;
    cluster.run_for(millis(50)).await;
    cluster.crash_instance(3);
    let replacement = cluster.add_instance(ReplicaId(3), 100);
    cluster.restart_with_memberships(replacement, vec![membership]);
    cluster.wait_for_recovery(millis(2000)).await;
}

#[tokio::test(start_paused = true)]
async fn replica_that_missed_two_epochs_catches_up() {
    let mut cluster = Cluster::start(7, 1).await;
    cluster.crash_instance(0);
    for epoch in 1..=2 {
        cluster.replace_key(6, 100 + epoch as u8);
        wait_for_epoch(&mut cluster, 1, epoch).await;
    }
    cluster.crash_instance(6);
    cluster.run_for(millis(1000)).await;
    cluster.restart_instance(0);
    // The application learns of a later epoch from a checkpoint here.
    let stable = cluster.instances[1].checkpoint;
    let memberships = cluster.world.lock().list_memberships(stable.height);
    cluster.world.lock().replicas[0].applied_height = stable.height;
    cluster.get_handle(0).skip_to(stable, memberships);
    cluster.wait_for_recovery(millis(1500)).await;
}

#[tokio::test(start_paused = true)]
async fn replica_that_missed_two_epochs_catches_up_without_a_checkpoint() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.checkpoint_interval = u64::MAX;
    cluster.crash_instance(0);
    for epoch in 1..=2 {
        cluster.replace_key(3, 3);
        wait_for_epoch(&mut cluster, 1, epoch).await;
    }
    cluster.restart_instance(0);
    cluster.wait_for_recovery(millis(3000)).await;
}

#[tokio::test(start_paused = true)]
async fn power_loss_on_all_replicas_at_the_epoch_boundary_loses_nothing() {
    for offset in 0..6 {
        let mut cluster = Cluster::start(4, offset).await;
        let boundary = cluster.replace_key(3, 3).first_height.0 - 1;
        let is_near = |cluster: &Cluster| cluster.get_height().0 + 1 >= boundary;
        cluster.wait_until(millis(3000), "the boundary", is_near).await;
        cluster.run_for(millis(16 + 2 * offset)).await;
        (0..4).for_each(|index| cluster.restart_instance(index));
        wait_for_epoch(&mut cluster, 0, 1).await;
        cluster.wait_for_recovery(millis(2000)).await;
    }
}
