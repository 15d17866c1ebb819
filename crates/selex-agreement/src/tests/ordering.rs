//! Ordering without replica faults, and under network faults.

use std::sync::Arc;

use bytes::Bytes;
use commonware_utils::sync::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use selex_types::limits::{MAX_BLOCK_BYTES, MEMBERSHIP_ACTIVATION_DELAY};
use selex_types::{Height, ReplicaId, ReplicaSet, Timestamp};
use tokio::time::Instant;

use super::application::Behavior;
use super::cluster::Cluster;
use super::millis;
use crate::block::BlockBody;
use crate::block_clock::ClockResponse;
use crate::wire::{self, Channel, Header, Message, Position};

#[tokio::test(start_paused = true)]
async fn busy_cluster_orders_a_block_per_interval_with_two_syncs() {
    let mut cluster = Cluster::start(10, 1).await;
    cluster.run_for(millis(200)).await;
    let before = cluster.get_status(0);
    assert!(cluster.measure_max_latency(millis(1000)).await <= millis(32));
    let after = cluster.get_status(0);
    let block_count = after.finalized_height.0 - before.finalized_height.0;
    assert!((45..=53).contains(&block_count), "{block_count} blocks");
    assert!(after.sync_count - before.sync_count <= 2 * block_count + 2);
    assert_eq!(after.timeout_count, before.timeout_count);
}

#[tokio::test(start_paused = true)]
async fn one_block_of_the_leader_is_checked_before_its_vote() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.is_loaded = false;
    cluster.run_for(millis(1000)).await;
    let height = cluster.get_height();
    while cluster.get_height() == height {
        cluster.run_for(millis(10)).await;
    }
    cluster.run_for(millis(20)).await;
    let leader = cluster.get_status(0).leader.unwrap();
    let (follower, other) = ((leader.index() + 1) % 4, ReplicaId((leader.0 + 2) % 4));
    let parent = cluster.world.lock().order.values().next_back().unwrap().0;
    let get_counts = |cluster: &Cluster| {
        let vote_count = cluster.update_endpoint(follower, |endpoint| endpoint.vote_count);
        (cluster.world.lock().replicas[follower].check_count, vote_count)
    };
    let (check_count, vote_count) = get_counts(&cluster);
    for (sender, delay_ms, expected_count) in [(other, 1, 0), (leader, 2, 1), (leader, 3, 1)] {
        let (height, time) = (parent.height.next(), parent.time + millis(delay_ms));
        let block = BlockBody { height, time, parent: parent.digest, payload: Bytes::new() };
        let frame = wire::encode_frame(Header::default(), &[Message::Proposal(block)]);
        cluster.get_handle(follower).receive_message(sender, frame);
        cluster.run_for(millis(10)).await;
        assert_eq!(get_counts(&cluster), (check_count + expected_count, vote_count));
    }
}

#[tokio::test(start_paused = true)]
async fn late_timers_do_not_lower_the_block_rate() {
    let mut cluster = Cluster::start(1, 1).await;
    // Timers round this up to 11 ms.
    cluster.get_handle(0).set_block_interval(millis(101) / 10);
    cluster.run_for(millis(200)).await;
    let height = cluster.get_height();
    cluster.run_for(millis(2020)).await;
    let block_count = cluster.get_height().0 - height.0;
    assert!((199..=201).contains(&block_count), "{block_count} blocks");
}

#[tokio::test(start_paused = true)]
async fn each_block_is_checked_once() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.run_for(millis(2000)).await;
    let check_count: usize =
        cluster.world.lock().replicas.iter().map(|replica| replica.check_count).sum();
    assert!(check_count as u64 <= 3 * (cluster.get_height().0 + 2), "{check_count} checks");
}

#[tokio::test(start_paused = true)]
async fn single_replica_orders_requests() {
    let mut cluster = Cluster::start(1, 1).await;
    assert!(cluster.measure_max_latency(millis(500)).await <= millis(32));
}

#[tokio::test(start_paused = true)]
async fn idle_cluster_orders_few_blocks_but_a_new_request_at_once() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.is_loaded = false;
    cluster.run_for(millis(1000)).await;
    let before = cluster.get_status(0);
    cluster.run_for(millis(4100)).await;
    let after = cluster.get_status(0);
    assert!((18..=21).contains(&(after.finalized_height.0 - before.finalized_height.0)));
    assert_eq!(after.timeout_count, before.timeout_count);
    cluster.submit_request();
    cluster.run_for(millis(30)).await;
    let world = cluster.world.lock();
    assert_eq!(world.latencies.len(), world.submitted_at.len());
}

#[tokio::test(start_paused = true)]
async fn largest_blocks_are_ordered_and_log_files_are_reused() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.checkpoint_interval = 2;
    cluster.world.lock().padding_bytes = MAX_BLOCK_BYTES - 20;
    cluster.measure_max_latency(millis(400)).await;
    assert!(cluster.instances[0].disk.0.lock().files.0.len() <= 6);
}

#[tokio::test(start_paused = true)]
async fn ordering_waits_for_acknowledgements() {
    let mut cluster = Cluster::start(4, 1).await;
    let limit = cluster.get_height().0 + MEMBERSHIP_ACTIVATION_DELAY;
    (0..4).for_each(|index| cluster.set_behavior(index, Behavior::WithholdsAcknowledgements));
    cluster.run_for(millis(3000)).await;
    let height = cluster.get_height();
    assert!((limit - 1..=limit).contains(&height.0), "height {height}, limit {limit}");
    (0..4).for_each(|index| cluster.get_handle(index).acknowledge_blocks(height));
    cluster.wait_for_recovery(millis(300)).await;
}

#[tokio::test(start_paused = true)]
async fn timeout_adapts_to_a_network_that_is_slower_than_it() {
    let mut cluster = Cluster::start(4, 1).await;
    (0..4)
        .for_each(|index| cluster.update_endpoint(index, |endpoint| endpoint.delay = millis(150)));
    cluster.run_for(millis(10_000)).await;
    let timeout_count = cluster.get_status(0).timeout_count;
    assert!(cluster.measure_max_latency(millis(10_000)).await < millis(1000));
    assert_eq!(cluster.get_status(0).timeout_count, timeout_count);
}

#[tokio::test(start_paused = true)]
async fn ordering_resumes_soon_after_a_long_loss_of_quorum() {
    let mut cluster = Cluster::start(4, 1).await;
    (0..2).for_each(|index| cluster.update_endpoint(index, |endpoint| endpoint.side = 1));
    cluster.run_for(millis(100)).await;
    let height = cluster.get_height();
    cluster.run_for(millis(60_000)).await;
    assert_eq!(cluster.get_height(), height);
    (0..2).for_each(|index| cluster.update_endpoint(index, |endpoint| endpoint.side = 0));
    cluster.wait_for_recovery(millis(300)).await;
}

#[tokio::test(start_paused = true)]
async fn ordering_continues_under_message_loss() {
    // Without repeated votes, seed 133 exceeds the limit.
    for seed in (1..=16).chain(133..=137) {
        println!("seed {seed}");
        let mut cluster = Cluster::start(4, seed).await;
        cluster.links.lock().loss_probability = 0.2;
        println!("the longest wait is {:?}", cluster.measure_max_latency(millis(5000)).await);
        (0..4).for_each(|index| cluster.crash_instance(index));
    }
}

/// Gives each running replica of four its log write latency, and then makes the disks fast again.
async fn check_slow_logs(latencies_ms: &[u64]) {
    let mut cluster = Cluster::start(4, 1).await;
    (latencies_ms.len()..4).for_each(|index| cluster.crash_instance(index));
    for (instance, &latency_ms) in cluster.instances.iter().zip(latencies_ms) {
        instance.disk.0.lock().latency = millis(latency_ms);
    }
    let max_latency = millis(*latencies_ms.iter().max().unwrap());
    // A request needs three votes, each of which can wait for two writes, after the previous blocks.
    // The first requests also wait for the timeout to adapt.
    for write_count in [24, 24, 14, 14, 14, 14, 14, 14, 14, 14] {
        let (request_count, started_at) = (cluster.world.lock().submitted_at.len(), Instant::now());
        let is_done = |cluster: &Cluster| cluster.world.lock().latencies.len() > request_count;
        cluster.wait_until(max_latency * write_count, "the delivery of a request", is_done).await;
        println!("a request took {:?}", started_at.elapsed());
    }
    cluster.instances.iter().for_each(|instance| instance.disk.0.lock().latency = millis(1));
    let is_reset = |cluster: &Cluster| cluster.get_status(0).view_timeout < millis(200);
    cluster.wait_until(max_latency * 8 + millis(10_000), "a short view timeout", is_reset).await;
}

#[tokio::test(start_paused = true)]
async fn ordering_continues_with_one_slow_log_in_the_quorum() {
    check_slow_logs(&[1, 1, 2500]).await;
}

#[tokio::test(start_paused = true)]
async fn ordering_continues_with_half_of_the_logs_slow() {
    check_slow_logs(&[1, 2500, 1, 2500]).await;
}

#[tokio::test(start_paused = true)]
async fn ordering_continues_while_views_take_longer_than_the_backoff_limit() {
    check_slow_logs(&[800; 4]).await;
}

#[tokio::test(start_paused = true)]
async fn ordering_continues_while_every_log_write_exceeds_the_block_time_lag() {
    check_slow_logs(&[2500, 3000, 3500, 4000]).await;
}

#[tokio::test(start_paused = true)]
async fn no_term_fails_once_the_timeout_has_adapted_to_slow_logs_and_links() {
    let mut cluster = Cluster::start(4, 1).await;
    for index in 0..4 {
        cluster.instances[index].disk.0.lock().latency = millis(2000);
        cluster.update_endpoint(index, |endpoint| endpoint.delay = millis(400));
    }
    cluster.run_for(millis(80_000)).await;
    let (height, timeout_count) = (cluster.get_height(), cluster.get_status(0).timeout_count);
    cluster.run_for(millis(80_000)).await;
    assert_eq!(cluster.get_status(0).timeout_count, timeout_count);
    assert!(cluster.get_height().0 > height.0 + 16);
}

#[tokio::test(start_paused = true)]
async fn leader_with_the_only_slow_log_of_a_quorum_gets_its_blocks_ordered() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.crash_instance(3);
    cluster.instances[1].disk.0.lock().latency = millis(4000);
    cluster.run_for(millis(100_000)).await;
    let get_leader = |cluster: &Cluster| cluster.get_status(0).leader.unwrap().0;
    let mut heights = Vec::new();
    for leader in [0, 1, 2] {
        cluster
            .wait_until(millis(400_000), "the next term", |cluster| get_leader(cluster) == leader)
            .await;
        heights.push(cluster.get_height().0);
    }
    assert!(heights[2] > heights[1] + 8, "the terms began at heights {heights:?}");
}

#[tokio::test(start_paused = true)]
async fn malformed_frames_harm_nothing() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.crash_instance(3);
    let position = Position { epoch: u64::MAX, view: u64::MAX };
    let header = Header { position, is_abandoning: true, ..Header::default() };
    let mut frames = vec![Bytes::new(), Bytes::from(vec![0xff; 100])];
    for channel in [Channel::Vote, Channel::Certificate, Channel::Resolver] {
        let message = Message::Engine { epoch: 0, channel, bytes: vec![1; 70].into() };
        frames.push(wire::encode_frame(header, &[message]));
    }
    for frame in frames {
        for sender in [0, 3, 200] {
            cluster.get_handle(0).receive_message(ReplicaId(sender), frame.clone());
        }
        assert!(cluster.measure_max_latency(millis(1100)).await < millis(200));
    }
}

#[tokio::test(start_paused = true)]
async fn randomly_damaged_frames_of_one_replica_harm_nothing() {
    let mut cluster = Cluster::start(4, 1).await;
    let frames = Arc::new(Mutex::new(Vec::new()));
    let recorder = frames.clone();
    cluster.update_endpoint(3, |endpoint| {
        endpoint.rewrite = Some(Box::new(move |header, messages| {
            recorder.lock().push(wire::encode_frame(*header, messages).to_vec());
        }));
    });
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..300 {
        cluster.run_for(millis(20)).await;
        for mut frame in std::mem::take(&mut *frames.lock()) {
            let index = random.random_range(0..frame.len());
            frame[index] = [0, 0xff, random.random()][random.random_range(0..3)];
            cluster
                .get_handle(random.random_range(0..3))
                .receive_message(ReplicaId(3), frame.into());
        }
    }
    assert!(cluster.measure_max_latency(millis(500)).await < millis(200));
}

#[tokio::test(start_paused = true)]
async fn flood_of_well_formed_frames_is_dropped_beyond_the_rate_limit() {
    let mut cluster = Cluster::start(4, 1).await;
    let frame = crate::wire::encode_frame(Default::default(), &[]);
    for _ in 0..100 {
        (0..500).for_each(|_| cluster.get_handle(0).receive_message(ReplicaId(3), frame.clone()));
        cluster.run_for(millis(10)).await;
    }
    assert!(cluster.get_status(0).rejected_frame_count > 35_000);
    assert!(cluster.world.lock().latencies.iter().rev().take(500).all(|&wait| wait < millis(200)));
    assert_eq!(cluster.get_status(1).rejected_frame_count, 0);
}

#[tokio::test(start_paused = true)]
async fn extreme_values_in_well_formed_messages_harm_nothing() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.crash_instance(3);
    cluster.run_for(millis(1500)).await;
    for (value, epoch) in [(0, 0), (u64::MAX, 0), (u64::MAX - 1, 0), (u64::MAX, u64::MAX)] {
        let parent = cluster.world.lock().order.values().next_back().unwrap().0.digest;
        let (height, time) = (Height(value), Timestamp(value));
        let block = BlockBody { height, time, parent, payload: Bytes::new() };
        let digest = block.compute_digest();
        let origin = wire::Origin { epoch, genesis: block.to_id(digest) };
        let position = Position { epoch, view: value };
        let header = Header {
            unreliable_entries: ReplicaSet::EMPTY,
            position,
            suspects: ReplicaSet::all(64),
            is_abandoning: true,
            is_rejoining: true,
        };
        let frame = wire::encode_frame(
            header,
            &[
                Message::Proposal(block.clone()),
                Message::BlockRequest { digest: parent, block_count: value },
                Message::BlockResponse { digest, blocks: vec![block] },
                Message::ClockResponse(ClockResponse { token: value, time, is_synchronized: true }),
                Message::Summary { nonce: Some(value), origin },
            ],
        );
        (0..3).for_each(|index| {
            cluster.get_handle(index).receive_message(ReplicaId(3), frame.clone())
        });
        assert!(cluster.measure_max_latency(millis(500)).await < millis(200));
    }
    assert_eq!(cluster.get_status(0).rejected_frame_count, 0);
}
