//! Restarts from current, old and empty disks, and catching up.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use rand::SeedableRng;
use rand::rngs::StdRng;
use selex_types::{Digest, Height};

use super::cluster::Cluster;
use super::millis;
use crate::log::Log;
use crate::wire::Message;
use crate::{Error, Status};

#[tokio::test(start_paused = true)]
async fn power_loss_on_all_replicas_loses_no_delivered_block() {
    let mut cluster = Cluster::start(4, 1).await;
    // The crashes fall on every phase of a view. Delivery checks the order against the first one.
    for offset in 0..12 {
        cluster.run_for(millis(100 + 2 * offset)).await;
        (0..4).for_each(|index| cluster.restart_instance(index));
        cluster.wait_for_recovery(millis(1500)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn block_is_on_the_disks_of_a_quorum_when_it_is_first_delivered() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.instances.iter().for_each(|instance| instance.disk.0.lock().latency = millis(15));
    for _ in 0..10 {
        let previous = cluster.get_height();
        cluster.wait_until(millis(500), "a block", |cluster| cluster.get_height() > previous).await;
        let digest = cluster.world.lock().order.last_key_value().unwrap().1.0.digest;
        let holder_count = (0..4).filter(|&index| has_block(&cluster, index, digest)).count();
        assert!(holder_count >= 3, "{holder_count} holders");
    }
}

fn has_block(cluster: &Cluster, index: usize, digest: Digest) -> bool {
    let mut disk = cluster.instances[index].disk.copy_durable_contents();
    let owner = cluster.create_config(index, Vec::new()).compute_log_owner();
    let (_, blocks) = Log::recover(&mut disk, owner, Height(0), StdRng::seed_from_u64(0)).unwrap();
    blocks.iter().any(|block| block.compute_digest() == digest)
}

#[tokio::test(start_paused = true)]
async fn replica_with_a_stalled_disk_sends_no_vote() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.instances[0].disk.0.lock().latency = millis(10_000);
    cluster.run_for(millis(10)).await;
    let vote_count = cluster.update_endpoint(0, |endpoint| endpoint.vote_count);
    assert!(cluster.measure_max_latency(millis(2000)).await < millis(200));
    assert_eq!(cluster.update_endpoint(0, |endpoint| endpoint.vote_count), vote_count);
}

#[tokio::test(start_paused = true)]
async fn isolated_replica_redelivers_from_its_disk_but_does_not_vote() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.checkpoint_interval = u64::MAX;
    cluster.run_for(millis(500)).await;
    let height = cluster.get_applied_height(0);
    cluster.update_endpoint(0, |endpoint| (endpoint.side, endpoint.vote_count) = (1, 0));
    cluster.restart_instance(0);
    cluster.run_for(millis(5000)).await;
    assert!(cluster.get_applied_height(0).0 + 1 >= height.0);
    assert_eq!(cluster.update_endpoint(0, |endpoint| endpoint.vote_count), 0);
}

#[tokio::test(start_paused = true)]
async fn replica_with_delayed_inbound_frames_gets_few_summaries() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.is_loaded = false;
    let summary_count = Arc::new(AtomicUsize::new(0));
    let counter = summary_count.clone();
    cluster.update_endpoint(0, |endpoint| {
        // The frames of a replica whose inbound queue is longer than its view timeout.
        endpoint.rewrite =
            Some(Box::new(|header, _| (header.position.view, header.is_abandoning) = (1, true)));
        endpoint.rewrite_received = Some(Box::new(move |_, messages| {
            let is_summary = matches!(messages.last(), Some(Message::Summary { .. }));
            counter.fetch_add(is_summary.into(), Ordering::Relaxed);
            messages.clear();
        }));
    });
    cluster.run_for(millis(5000)).await;
    summary_count.store(0, Ordering::Relaxed);
    cluster.run_for(millis(4000)).await;
    // Each of three peers sends one per idle block, and at most one repeat.
    let count = summary_count.load(Ordering::Relaxed);
    assert!((3 * 15..=3 * 40).contains(&count), "{count} summaries");
}

#[tokio::test(start_paused = true)]
async fn every_replica_in_turn_is_wiped_and_votes_again() {
    let mut cluster = Cluster::start(4, 1).await;
    for index in (0..4).chain(0..4) {
        cluster.run_for(millis(500 + 3 * index as u64)).await;
        cluster.wipe_instance(index);
        cluster.restart_instance(index);
        cluster.wait_for_recovery(millis(1000)).await;
    }
    assert!(cluster.instances[0].checkpoint.height > Height(100), "peers pruned");
}

#[tokio::test(start_paused = true)]
async fn leader_with_a_rolled_back_disk_casts_no_conflicting_vote() {
    let mut cluster = Cluster::start(4, 1).await;
    for age in [4, 10, 30, 1000] {
        let leader = cluster.get_status(0).leader.unwrap().index();
        let instance = &cluster.instances[leader];
        let (disk, checkpoint) = (instance.disk.copy_durable_contents(), instance.checkpoint);
        cluster.run_for(millis(age)).await;
        cluster.crash_instance(leader);
        (cluster.instances[leader].disk, cluster.instances[leader].checkpoint) = (disk, checkpoint);
        cluster.restart_instance(leader);
        cluster.wait_for_recovery(millis(1000)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn ordering_resumes_when_one_of_f_plus_one_absent_replicas_returns() {
    let mut cluster = Cluster::start(10, 1).await;
    (0..3).for_each(|index| cluster.crash_instance(index));
    cluster.run_for(millis(2000)).await;
    cluster.crash_instance(3);
    cluster.run_for(millis(3000)).await;
    cluster.restart_instance(0);
    cluster.wait_for_recovery(millis(2000)).await;
}

#[tokio::test(start_paused = true)]
async fn catch_up_ignores_false_views_and_a_peer_that_serves_nothing() {
    let mut cluster = Cluster::start(7, 1).await;
    cluster.checkpoint_interval = u64::MAX;
    cluster.world.lock().padding_bytes = 100 << 10;
    cluster.crash_instance(0);
    cluster.update_endpoint(1, |endpoint| {
        endpoint.rewrite = Some(Box::new(|header, messages| {
            header.position.view += 1_000_000;
            messages.retain(|message| !matches!(message, Message::BlockResponse { .. }));
        }));
    });
    cluster.run_for(millis(2000)).await;
    let height = cluster.get_height();
    cluster.restart_instance(0);
    let has_caught_up = |cluster: &Cluster| cluster.get_applied_height(0) >= height;
    cluster.wait_until(millis(200), "the catch-up", has_caught_up).await;
    cluster.wait_for_recovery(millis(1000)).await;
}

#[tokio::test(start_paused = true)]
async fn full_disk_stops_the_replica_and_a_restart_recovers() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.instances[0].disk.0.lock().is_full = true;
    cluster.run_for(millis(200)).await;
    let result = cluster.instances[0].task.take().unwrap().await.unwrap();
    assert!(matches!(result, Err(Error::Disk { .. })), "{result:?}");
    cluster.instances[0].disk.0.lock().is_full = false;
    cluster.restart_instance(0);
    cluster.wait_for_recovery(millis(1000)).await;
}

#[tokio::test(start_paused = true)]
async fn cluster_without_any_log_continues_from_a_shared_checkpoint() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.run_for(millis(1000)).await;
    let checkpoint = cluster.instances[0].checkpoint;
    assert!(checkpoint.height > Height(0));
    cluster.world.lock().order.split_off(&checkpoint.height.next());
    for index in 0..4 {
        // The views start again from 1.
        cluster.update_endpoint(index, |endpoint| endpoint.is_faulty = true);
        cluster.wipe_instance(index);
        cluster.instances[index].checkpoint = checkpoint;
        cluster.restart_instance(index);
    }
    cluster.wait_for_recovery(millis(2000)).await;
}

#[tokio::test(start_paused = true)]
async fn leader_that_forgot_its_vote_sits_out_the_unfinished_view() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.checkpoint_interval = u64::MAX;
    // Between two views, the followers' disks stall, so the leader's next proposal stays open.
    let height = cluster.get_height();
    let is_between_views =
        |cluster: &Cluster| (0..4).all(|index| cluster.get_applied_height(index) > height);
    cluster.wait_until(millis(100), "a block", is_between_views).await;
    let Status { view, leader, .. } = cluster.get_status(0);
    let leader = leader.unwrap().index();
    let followers = || (0..4).filter(|&index| index != leader);
    followers().for_each(|index| cluster.instances[index].disk.0.lock().latency = millis(400));
    let count_votes =
        |cluster: &Cluster| cluster.update_endpoint(leader, |endpoint| endpoint.vote_count);
    let vote_count = count_votes(&cluster);
    cluster.run_for(millis(30)).await;
    assert_eq!(count_votes(&cluster), vote_count + 1);
    cluster.wipe_instance(leader);
    cluster.restart_instance(leader);
    cluster.run_for(millis(200)).await;
    assert_eq!(cluster.get_status(leader).view, view);
    assert_eq!(count_votes(&cluster), vote_count + 1);
    followers().for_each(|index| cluster.instances[index].disk.0.lock().latency = millis(1));
    cluster.wait_for_recovery(millis(2000)).await;
}

#[tokio::test(start_paused = true)]
async fn replica_delivers_no_block_on_its_own_unsynced_finalize_vote() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.crash_instance(3);
    cluster.instances[0].disk.0.lock().latency = millis(20);
    for _ in 0..20 {
        let previous = cluster.get_applied_height(0);
        let has_delivered = |cluster: &Cluster| cluster.get_applied_height(0) > previous;
        cluster.wait_until(millis(500), "a block", has_delivered).await;
        let height = cluster.get_applied_height(0);
        // The quorum needs the vote of replica 0, so its peers deliver only once that has left.
        cluster.run_for(millis(4)).await;
        assert!(cluster.get_applied_height(1) >= height);
    }
}

#[tokio::test(start_paused = true)]
async fn rolling_restart_during_a_disk_stall_resumes_ordering() {
    // The stall begins in every phase of a view.
    for offset_ms in 0..12 {
        let mut cluster = Cluster::start(4, 1).await;
        cluster.crash_instance(3);
        cluster.run_for(millis(500 + 2 * offset_ms)).await;
        cluster.instances[2].disk.0.lock().latency = millis(100_000);
        for index in 0..3 {
            cluster.run_for(millis(1000)).await;
            cluster.instances[index].disk.0.lock().latency = millis(1);
            cluster.restart_instance(index);
        }
        cluster.wait_for_recovery(millis(5000)).await;
    }
}
