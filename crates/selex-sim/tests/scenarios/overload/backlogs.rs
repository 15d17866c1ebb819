//! How a long backlog on one object drains.

use selex_sim::{AgreementKind, Load, Operation};

use crate::*;

const TIME_SLICE: Duration = Duration::from_millis(200);
const TRAFFIC_SLICE_COUNT: usize = 50;
const COST_US: u32 = 200;
/// At 100 answers per second, these take 15 s.
const ANSWER_COUNT: usize = 1500;

/// Sends 400 calls: 80% from [`CLIENT`] on one object, and the others from all clients.
fn submit_calls(cluster: &mut Cluster) {
    let load = Load { cost_us: COST_US..=COST_US, ..Load::new(2000) };
    let write = Operation { cost_us: COST_US, ..Operation::write(OBJECT) };
    for index in 0..400 {
        match index % 10 {
            ..8 => cluster.submit_operation(CLIENT, write.clone()),
            _ => cluster.submit_load_request(&load),
        };
    }
}

/// Sends 20,000 calls in 10 s, while one of four replicas runs at a time. In the next 50 s, all
/// of them run unless `is_core_still_shared`.
pub fn assert_backlog_drains_steadily(seed: u64, is_core_still_shared: bool) {
    let mut cluster = Cluster::start(Options {
        seed,
        agreement: AgreementKind::Simplex,
        object_count: 2000,
        thread_count: 1,
        cache_bytes: 1 << 30,
        // A replica that waits for a core loses no message.
        queue_length: usize::MAX,
        client_weights: vec![1; 30],
        ..Options::new(1)
    });
    cluster.run_for(SECOND);
    let replicas = cluster.get_replicas();
    for slice_index in 0..300 {
        let has_traffic = slice_index < TRAFFIC_SLICE_COUNT;
        let running = match has_traffic || is_core_still_shared {
            true => ReplicaSet::single(ReplicaId((slice_index % replicas.len()) as u8)),
            false => replicas,
        };
        replicas.difference(running).iter().for_each(|replica| cluster.pause_replica(replica));
        running.iter().for_each(|replica| cluster.resume_replica(replica));
        if has_traffic {
            submit_calls(&mut cluster);
        }
        cluster.run_for(TIME_SLICE);
    }
    // An open call counts as answered now.
    let get_answer_time =
        |call: &Submission| call.accepted.as_ref().map_or(cluster.now(), |it| it.1);
    let mut times = Vec::from_iter(cluster.get_submissions().iter().map(get_answer_time));
    times.sort_unstable();
    assert!(times[ANSWER_COUNT] < cluster.now(), "at most {ANSWER_COUNT} calls have an answer");
    let spans = times.iter().zip(&times[ANSWER_COUNT..]);
    let longest = spans.map(|(&first, last)| last.duration_since(first)).max().unwrap();
    assert!(longest <= 15 * SECOND, "{ANSWER_COUNT} answers took {longest:?}");
}

#[test]
fn long_backlog_drains_steadily_once_all_replicas_run() {
    assert_backlog_drains_steadily(1, false);
}
