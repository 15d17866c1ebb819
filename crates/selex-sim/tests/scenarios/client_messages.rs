//! The messages between a client and the coordinators, per request.

use selex_sim::byzantine::FalseRefusals;
use selex_sim::{Direction, Load, MessageCounts, MessageKind, Operation};
use selex_types::Refusal;

use crate::*;

/// The rate of one of 3,000 firms that together send 40,000 requests per second.
pub const FIRM_RATE: u32 = 13;

/// Offers `load` for `duration`, and waits for its calls. Returns their number and the messages.
pub fn count_messages(
    cluster: &mut Cluster,
    load: &Load,
    duration: Duration,
) -> (usize, MessageCounts) {
    let first = cluster.get_submissions().len();
    cluster.take_message_counts();
    cluster.run_load(load, duration);
    cluster.wait_for_all_answers();
    (cluster.get_submissions().len() - first, cluster.take_message_counts())
}

pub fn create_firm_load(requests_per_second: u32) -> Load {
    Load { client: Some(CLIENT), ..Load::new(requests_per_second) }
}

#[test]
fn healthy_cluster_gets_one_submission_per_request() {
    let mut cluster = start_cluster(3);
    cluster.run_for(SECOND);
    let (request_count, counts) =
        count_messages(&mut cluster, &create_firm_load(FIRM_RATE), 20 * SECOND);
    assert_eq!(counts.get_count(Direction::ToReplica, MessageKind::Submit), request_count);
    assert!(counts.get_total(Direction::ToReplica) < request_count * 5 / 4, "{counts:?}");
}

#[test]
fn messages_over_the_limit_wait_in_a_queue() {
    let mut cluster = start_cluster(1);
    cluster.run_for(SECOND);
    let load = create_firm_load(400);
    assert!(cluster.run_load(&load, SECOND).accepted_per_second > 300.0);
    cluster.limit_client_messages(50);
    cluster.run_load(&load, SECOND);
    // Each accepted request needs a message from one of the four coordinators.
    assert!(cluster.run_load(&load, SECOND).accepted_per_second <= 4.0 * 50.0);
}

/// Returns the rounds of time queries in 60 s of calls. Each is sent to all ten replicas.
fn count_time_queries(requests_per_second: u32, get_delay_ms: impl Fn(u32) -> u32) -> usize {
    let mut cluster = start_cluster(3);
    cluster.set_client_link_delay(get_delay_ms(0) * MILLISECOND);
    cluster.restart_client_tracker(Duration::ZERO);
    cluster.run_for(2 * SECOND);
    cluster.take_message_counts();
    for step in 0..60 * requests_per_second {
        cluster.set_client_link_delay(get_delay_ms(step) * MILLISECOND);
        cluster.submit_load_request(&create_firm_load(requests_per_second));
        cluster.run_for(SECOND / requests_per_second);
    }
    cluster.take_message_counts().get_count(Direction::ToReplica, MessageKind::Time) / 10
}

#[test]
fn long_round_trip_adds_no_time_queries() {
    for (requests_per_second, delay_ms) in
        [(FIRM_RATE, 0), (FIRM_RATE, 20), (FIRM_RATE, 300), (1, 20)]
    {
        let count = count_time_queries(requests_per_second, |_| delay_ms);
        assert!(count <= 13, "{count} with {requests_per_second}/s and {delay_ms} ms");
    }
}

/// A second query confirms that the round trip has risen.
#[test]
fn varying_lateness_at_most_doubles_the_time_queries() {
    for max_delay_ms in [100, 500] {
        let get_delay_ms = |step: u32| (step % 37).abs_diff(18) * max_delay_ms / 18;
        let count = count_time_queries(FIRM_RATE, get_delay_ms);
        assert!(count <= 24, "{count} with up to {max_delay_ms} ms");
    }
}

/// Offers `share` of the capacity from firms with [`FIRM_RATE`], and checks the messages per request.
fn check_overload(share: f64, timeout: Duration) {
    // Ten replicas with two threads execute this many requests of 16 ms per second.
    const CAPACITY: f64 = 312.5;
    let requests_per_second = (CAPACITY * share) as u32;
    let client_weights = vec![1; (requests_per_second / FIRM_RATE) as usize];
    let options = Options { object_count: 2000, cache_bytes: 1 << 30, ..Options::new(3) };
    let mut cluster = Cluster::start(Options { client_weights, ..options });
    let cost_us = 16_000..=16_000;
    let load = Load { timeout, zipf_exponent: 0.0, cost_us, ..Load::new(requests_per_second) };
    cluster.run_load(&load, 4 * SECOND);
    cluster.take_message_counts();
    let report = cluster.run_load(&load, 12 * SECOND);
    let (counts, request_count) =
        (cluster.take_message_counts(), 12 * requests_per_second as usize);
    assert!(report.accepted_per_second > 0.95 * CAPACITY, "{report}");
    let refusal_count = counts.get_count(Direction::ToClient, MessageKind::Refusal);
    assert!(
        counts.get_total(Direction::ToReplica) < 2 * request_count
            && refusal_count < request_count / 2,
        "{counts:?} for {request_count} requests"
    );
}

#[test]
fn overload_at_most_doubles_the_messages_per_request() {
    check_overload(1.5, 10 * SECOND);
}

#[test]
fn heavy_overload_at_most_doubles_the_messages_per_request() {
    check_overload(3.0, 10 * SECOND);
}

#[test]
fn f_replicas_that_always_refuse_end_no_call_and_cost_one_submission_each() {
    for reason in [Refusal::Overloaded, Refusal::Throttled, Refusal::NotReady, Refusal::NoHolder] {
        let mut cluster = start_cluster(3);
        cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
        cluster.take_message_counts();
        let request =
            cluster.prepare_operation(CLIENT, Operation::write(OBJECT), Default::default());
        let mut faulty = ReplicaSet::EMPTY;
        let first = cluster.send_request(&request, 200 * MILLISECOND);
        // Each new entry replica becomes faulty before the request has reached it.
        while faulty.len() < 3 {
            let entry = cluster.get_entry_replica().unwrap();
            if faulty.insert(entry) {
                cluster.add_behavior(entry, FalseRefusals(reason));
            }
            cluster.run_for(MILLISECOND / 100);
        }
        assert!(cluster.wait_for_answer(first).get_latency().unwrap() < 50 * MILLISECOND);
        let load = Load { timeout: 200 * MILLISECOND, ..create_firm_load(FIRM_RATE) };
        cluster.run_load(&load, 5 * SECOND);
        cluster.wait_for_all_answers();
        assert!(cluster.get_submissions().iter().all(|call| call.get_error().is_none()));
        let count =
            cluster.take_message_counts().get_count(Direction::ToReplica, MessageKind::Submit);
        assert_eq!(count, cluster.get_submissions().len() - 1 + faulty.len(), "{reason:?}");
    }
}
