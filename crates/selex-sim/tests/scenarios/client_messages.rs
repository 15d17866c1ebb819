//! The messages between a client and the coordinators, per request.

use selex_sim::{Direction, Load, MessageCounts, MessageKind};

use crate::*;

/// The rate of one of 3,000 firms that together send 40,000 requests per second.
const FIRM_RATE: u32 = 13;

/// Offers `load` for `duration`, and waits for its calls. Returns their number and the messages.
fn count_messages(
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

fn create_firm_load(requests_per_second: u32) -> Load {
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
