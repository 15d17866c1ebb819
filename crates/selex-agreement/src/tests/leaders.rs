//! Faulty leaders cost one short gap, and are then skipped. Times are simulated.

use selex_types::{ReplicaId, ReplicaSet};

use super::application::Behavior;
use super::cluster::Cluster;
use super::millis;
use crate::Timeouts;
use crate::engine::{Kind, Statement};
use crate::wire::{Channel, Message};

/// Applies `inject_fault` to the current leader and the next two, which is the worst case.
async fn check_three_faulty_leaders(
    inject_fault: impl Fn(&mut Cluster, usize),
) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::start(10, 1).await;
    cluster.run_for(millis(100)).await;
    let leader = cluster.get_status(0).leader.unwrap().index();
    let faulty = [leader, (leader + 1) % 10, (leader + 2) % 10];
    faulty.into_iter().for_each(|index| inject_fault(&mut cluster, index));
    let transition = cluster.measure_max_latency(millis(1000)).await;
    let steady = cluster.measure_max_latency(millis(2500)).await;
    assert!(transition < millis(200) && steady <= millis(40), "{transition:?}, then {steady:?}");
    let expected: ReplicaSet = faulty.into_iter().map(|index| ReplicaId(index as u8)).collect();
    assert_eq!(cluster.get_status((leader + 3) % 10).skipped_leaders, expected);
    (cluster, faulty)
}

#[tokio::test(start_paused = true)]
async fn crashed_leaders_are_skipped() {
    check_three_faulty_leaders(Cluster::crash_instance).await;
}

#[tokio::test(start_paused = true)]
async fn paused_leaders_are_skipped_and_catch_up_without_a_gap() {
    let (mut cluster, faulty) =
        check_three_faulty_leaders(|cluster, index| cluster.set_paused(index, true)).await;
    faulty.into_iter().for_each(|index| cluster.set_paused(index, false));
    assert!(cluster.measure_max_latency(millis(1000)).await <= millis(40));
    cluster.wait_for_recovery(millis(100)).await;
}

#[tokio::test(start_paused = true)]
async fn leaders_with_slow_links_are_skipped() {
    check_three_faulty_leaders(|cluster, index| {
        cluster.update_endpoint(index, |endpoint| endpoint.delay = millis(20));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn leaders_that_propose_late_are_skipped() {
    let behavior = Behavior::ProposesLate(millis(60));
    check_three_faulty_leaders(|cluster, index| cluster.set_behavior(index, behavior)).await;
}

#[tokio::test(start_paused = true)]
async fn leader_that_withholds_blocks_until_they_are_fetched_is_skipped() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.update_endpoint(2, |endpoint| {
        endpoint.rewrite = Some(Box::new(|_, messages| {
            messages.retain(|message| !matches!(message, Message::Proposal(_)));
        }));
    });
    assert!(cluster.measure_max_latency(millis(3000)).await < millis(200));
    assert!(cluster.measure_max_latency(millis(2000)).await <= millis(40));
    assert_eq!(cluster.get_status(0).view_timeout, Timeouts::default().view);
}

#[tokio::test(start_paused = true)]
async fn equivocating_leaders_are_skipped() {
    check_three_faulty_leaders(|cluster, index| cluster.set_equivocating(index)).await;
}

#[tokio::test(start_paused = true)]
async fn leaders_of_invalid_blocks_are_skipped() {
    let behavior = Behavior::ProposesInvalidBlocks;
    check_three_faulty_leaders(|cluster, index| cluster.set_behavior(index, behavior)).await;
}

#[tokio::test(start_paused = true)]
async fn censoring_leader_is_skipped() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.set_behavior(2, Behavior::ProposesNothing);
    assert!(cluster.measure_max_latency(millis(2000)).await < millis(200));
    assert!(cluster.measure_max_latency(millis(2000)).await <= millis(40));
}

#[tokio::test(start_paused = true)]
async fn at_most_f_avoided_leaders_are_skipped() {
    let mut cluster = Cluster::start(4, 1).await;
    (0..4).for_each(|index| cluster.get_handle(index).set_avoided_leaders(ReplicaSet::all(4)));
    cluster.run_for(millis(100)).await;
    assert!(cluster.measure_max_latency(millis(2000)).await <= millis(40));
    assert_eq!(cluster.get_status(3).skipped_leaders.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn false_accusations_of_f_replicas_skip_no_correct_leader() {
    let mut cluster = Cluster::start(4, 1).await;
    cluster.run_for(millis(200)).await;
    cluster.update_endpoint(3, |endpoint| {
        endpoint.rewrite = Some(Box::new(|header, _| {
            (header.suspects, header.is_abandoning) = (ReplicaSet::all(3), true);
        }));
    });
    assert!(cluster.measure_max_latency(millis(2000)).await <= millis(32));
    assert_eq!(cluster.get_status(0).skipped_leaders, ReplicaSet::EMPTY);
}

#[tokio::test(start_paused = true)]
async fn short_stall_of_a_leader_is_mostly_hidden_and_not_penalized() {
    let mut cluster = Cluster::start(10, 1).await;
    (0..10).for_each(|index| cluster.get_handle(index).set_block_interval(millis(8)));
    cluster.run_for(millis(1500)).await;
    let start = cluster.world.lock().latencies.len();
    for _ in 0..10 {
        let leader = cluster.get_status(0).leader.unwrap().index();
        cluster.set_paused(leader, true);
        cluster.run_for(millis(60)).await;
        cluster.set_paused(leader, false);
        cluster.run_for(millis(450)).await;
    }
    let max_latency = *cluster.world.lock().latencies[start..].iter().max().unwrap();
    assert!(max_latency <= millis(45), "{max_latency:?}");
    assert_eq!(cluster.get_status(0).skipped_leaders, ReplicaSet::EMPTY);
}

#[tokio::test(start_paused = true)]
async fn four_sites_order_at_the_block_interval_without_one_of_them() {
    let mut cluster = Cluster::start(10, 1).await;
    for index in 0..10 {
        cluster.get_handle(index).set_block_interval(millis(5));
        cluster.update_endpoint(index, |endpoint| endpoint.delay = millis(5));
    }
    cluster.run_for(millis(2000)).await;
    (3..6).for_each(|index| cluster.crash_instance(index));
    let transition = cluster.measure_max_latency(millis(1000)).await;
    let (height, timeout_count) = (cluster.get_height(), cluster.get_status(0).timeout_count);
    let steady = cluster.measure_max_latency(millis(3000)).await;
    assert!(transition < millis(200) && steady <= millis(70), "{transition:?}, then {steady:?}");
    // A view takes at least 12 ms, so 250 blocks are the most without the lookahead.
    assert!(cluster.get_height().0 - height.0 > 300);
    assert_eq!(cluster.get_status(0).timeout_count, timeout_count);
}

#[tokio::test(start_paused = true)]
async fn idle_leaders_that_repeat_the_parent_are_skipped() {
    let mut cluster = Cluster::start(10, 1).await;
    cluster.wait_for_recovery(millis(1000)).await;
    let leader = cluster.get_status(0).leader.unwrap().index();
    let faulty = [leader, (leader + 1) % 10, (leader + 2) % 10];
    faulty.into_iter().for_each(|index| cluster.set_behavior(index, Behavior::RepeatsParent));
    for _ in 0..6 {
        let height = cluster.get_height();
        tokio::time::sleep(millis(1500)).await;
        assert!(cluster.get_height() > height, "no block follows height {height}");
    }
    let expected: ReplicaSet = faulty.into_iter().map(|index| ReplicaId(index as u8)).collect();
    assert_eq!(cluster.get_status((leader + 3) % 10).skipped_leaders, expected);
}

/// Three leaders in a row never propose or nullify, and three correct replicas have slow logs.
#[tokio::test(start_paused = true)]
async fn slow_replicas_do_not_keep_failing_leaders_from_being_skipped() {
    let mut cluster = Cluster::start(10, 1).await;
    for index in [4, 6, 8] {
        cluster.instances[index].disk.0.lock().latency = millis(100);
    }
    for index in 0..3 {
        cluster.set_behavior(index, Behavior::ProposesLate(millis(100_000)));
        cluster.update_endpoint(index, |endpoint| {
            endpoint.rewrite = Some(Box::new(|header, messages| {
                (header.suspects, header.is_abandoning) = (ReplicaSet::EMPTY, false);
                messages.retain(|message| {
                    !matches!(message, Message::Engine { channel: Channel::Vote, bytes, .. }
                        if Statement::decode(bytes).is_some_and(|vote| vote.kind == Kind::Nullify))
                });
            }));
        });
    }
    cluster.run_for(millis(15_000)).await;
    let start = cluster.world.lock().submitted_at.len();
    cluster.run_for(millis(45_000)).await;
    let latencies = &cluster.world.lock().latencies[start..];
    let delayed_count = latencies.iter().filter(|&&latency| latency > millis(1000)).count();
    let request_count = latencies.len();
    assert!(
        request_count > 20_000 && delayed_count < request_count / 10,
        "{delayed_count} of {request_count} requests waited over 1 s"
    );
}
