//! Replies through the entry replica, with relays and executors that drop, delay or corrupt them.

use selex_faults::Faults;
use selex_protocol::coordinator::ConnectionId;
use selex_sim::byzantine::{Behavior, Rewritten, Sender, Traffic, Withhold, send_at_once};
use selex_sim::{Direction, MessageKind};
use selex_types::{PeerMessage, Receipt, ServerMessage};

use crate::client_messages::{FIRM_RATE, count_messages, create_firm_load};
use crate::distant_clients::{count_failures, send_reads};
use crate::*;

#[derive(Debug)]
struct Figures {
    polls_per_request: f64,
    replies_per_request: f64,
    mean_latency: Duration,
    max_latency: Duration,
}

fn measure_firm(cluster: &mut Cluster, duration: Duration) -> Figures {
    let first = cluster.get_submissions().len();
    let (request_count, counts) = count_messages(cluster, &create_firm_load(FIRM_RATE), duration);
    let calls = &cluster.get_submissions()[first..];
    assert!(calls.iter().all(|call| call.get_result().is_ok()));
    let latencies = || calls.iter().filter_map(Submission::get_latency);
    let get_mean =
        |direction, kind| counts.get_count(direction, kind) as f64 / request_count as f64;
    Figures {
        polls_per_request: get_mean(Direction::ToReplica, MessageKind::Poll),
        replies_per_request: get_mean(Direction::ToClient, MessageKind::Reply),
        mean_latency: latencies().sum::<Duration>() / request_count as u32,
        max_latency: latencies().max().unwrap(),
    }
}

fn start_used_cluster(has_direct_replies: bool) -> Cluster {
    let mut cluster = Cluster::start(Options { has_direct_replies, ..Options::new(3) });
    cluster.run_for(SECOND);
    measure_firm(&mut cluster, SECOND);
    cluster
}

/// Makes the entry replica and the next two faulty. Returns the figures of the first 5 s, and of the next 20 s.
fn measure_faults(has_direct_replies: bool, fault: Fault) -> [Figures; 2] {
    let mut cluster = start_used_cluster(has_direct_replies);
    let entry = cluster.get_entry_replica().unwrap();
    for replica in (0..3).map(|offset| ReplicaId((entry.0 + offset) % 10)) {
        let correct = Faults::default();
        match fault {
            Fault::WrongReply => {
                cluster.add_behavior(replica, Faults { wrong_reply: true, ..correct })
            }
            Fault::WrongResult => {
                cluster.add_behavior(replica, Faults { wrong_result: true, ..correct })
            }
            Fault::SlowRelay => {
                cluster.add_behavior(replica, Faults { slow_relay: true, ..correct })
            }
            Fault::Crash => cluster.crash_replica(replica, DataLoss::UnsyncedWrites),
            Fault::NoReceiptForRelays => {
                let recipients = cluster.get_replicas().without(ReplicaId((entry.0 + 9) % 10));
                cluster.add_behavior(
                    replica,
                    Withhold { traffic: Traffic::Receipts, recipients, delay: None },
                )
            }
            _ => cluster.add_behavior(replica, fault),
        }
    }
    [5, 20].map(|duration_s| measure_firm(&mut cluster, duration_s * SECOND))
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    WrongResult,
    WrongReply,
    SlowRelay,
    NoReceiptForRelays,
    /// It sends neither replies nor authenticators.
    NoReply,
    /// As a relay, it omits another replica's authenticator each time.
    Accusation,
}

impl Behavior for Fault {
    fn rewrite_peer_message(
        &self,
        _: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        if let (Self::NoReply, PeerMessage::Receipts(batch)) = (self, &mut message) {
            *batch =
                batch.iter().flatten().map(|it| Receipt { authenticator: None, ..it }).collect();
        }
        send_at_once(message)
    }

    fn rewrite_client_message(
        &self,
        _: &mut Sender,
        _: ConnectionId,
        mut message: ServerMessage,
    ) -> Rewritten<ServerMessage> {
        match (self, &mut message) {
            (Self::NoReply, ServerMessage::Reply { .. } | ServerMessage::RelayedReply(_)) => {
                return None;
            }
            (Self::Accusation, ServerMessage::RelayedReply(reply)) => {
                reply.authenticators.truncate(2)
            }
            _ => {}
        }
        send_at_once(message)
    }
}

#[test]
fn request_gets_one_reply_message() {
    let [relayed, direct] = [false, true]
        .map(|is_direct| measure_firm(&mut start_used_cluster(is_direct), 20 * SECOND));
    assert!(relayed.replies_per_request < 1.05 && relayed.polls_per_request < 0.02, "{relayed:?}");
    assert!(direct.replies_per_request > 3.9, "{direct:?}");
    assert!(
        relayed.mean_latency < direct.mean_latency + 5 * MILLISECOND,
        "{relayed:?}, {direct:?}"
    );
}

#[test]
fn few_clients_get_direct_replies() {
    let mut cluster = Cluster::start(Options { tuning: Default::default(), ..Options::new(3) });
    cluster.run_for(SECOND);
    let figures = measure_firm(&mut cluster, 10 * SECOND);
    assert!(figures.replies_per_request > 3.9 && figures.polls_per_request < 0.05, "{figures:?}");
}

#[test]
fn three_faulty_replicas_cost_a_bounded_delay_and_no_lasting_polls() {
    use Fault::*;
    for fault in
        [Crash, WrongResult, WrongReply, SlowRelay, NoReceiptForRelays, NoReply, Accusation]
    {
        let [first, later] = measure_faults(false, fault);
        assert!(first.max_latency < 350 * MILLISECOND, "{fault:?}: {first:?}");
        assert!(
            later.polls_per_request < 0.05 && later.replies_per_request < 3.0,
            "{fault:?}: {later:?}"
        );
        assert!(later.mean_latency < 15 * MILLISECOND, "{fault:?}: {later:?}");
    }
}

/// See journal/bugs/relay-2-clients-return-to-a-faulty-relay.md.
#[test]
fn client_does_not_return_to_a_relay_that_drops_replies() {
    let mut cluster = start_used_cluster(false);
    let faulty = cluster.get_entry_replica().unwrap();
    cluster.add_behavior(faulty, Fault::NoReply);
    let figures = measure_firm(&mut cluster, 3 * SECOND);
    assert!(figures.max_latency < 130 * MILLISECOND, "{figures:?}");
    // Each restart of the entry replica makes the client draw another.
    for _ in 0..12 {
        let entry = cluster.get_entry_replica().unwrap();
        assert_ne!(entry, faulty);
        restart_replicas(&mut cluster, ReplicaSet::single(entry), DataLoss::UnsyncedWrites);
        cluster.run_for(3 * SECOND);
    }
}

/// See journal/bugs/clients5-2-timed-out-calls-keep-their-relay.md.
#[test]
fn calls_without_time_for_a_poll_stop_timing_out_after_a_fault() {
    for (is_entry, is_lying) in [(true, false), (true, true), (false, true)] {
        let mut cluster = start_used_cluster(false);
        cluster.set_client_link_delay(300 * MILLISECOND);
        let count_timeouts = |cluster: &mut Cluster| {
            let handles = send_reads(cluster, 100, 100 * MILLISECOND, 600 * MILLISECOND);
            count_failures(cluster, &handles)
        };
        count_timeouts(&mut cluster);
        let entry = cluster.get_entry_replica().unwrap();
        let faulty = ReplicaId((entry.0 + u8::from(!is_entry)) % 10);
        match is_lying {
            true => cluster.add_behavior(faulty, Faults { wrong_reply: true, ..Faults::default() }),
            false => cluster.add_behavior(faulty, Fault::NoReply),
        }
        let [_, later_count] = [(); 2].map(|()| count_timeouts(&mut cluster));
        assert_eq!(later_count, 0, "is_entry: {is_entry}, is_lying: {is_lying}");
    }
}

/// Returns the lasting polls per request with `liar_count` replicas that lie to clients, and one late executor.
fn measure_polls_with_hedges(seed: u64, liar_count: usize) -> f64 {
    let mut cluster = Cluster::start(Options { seed, ..Options::new(3) });
    cluster.run_for(SECOND);
    for replica in ReplicaSet::all(liar_count).iter() {
        cluster.add_behavior(replica, Faults { wrong_reply: true, ..Faults::default() });
    }
    let (recipients, delay) = (cluster.get_replicas(), Some(30 * MILLISECOND));
    let late_receipts = Withhold { traffic: Traffic::Receipts, recipients, delay };
    cluster.add_behavior(ReplicaId(2), late_receipts);
    measure_firm(&mut cluster, 10 * SECOND);
    measure_firm(&mut cluster, 20 * SECOND).polls_per_request
}

/// See journal/bugs/clients5-4-hedging-replacement-does-not-reply.md.
#[test]
fn distrusted_replicas_cost_no_polls_while_a_late_executor_causes_hedges() {
    for seed in 1..=8 {
        let count = measure_polls_with_hedges(seed, 2);
        assert!(count < 0.02, "{count} polls per request with seed {seed}");
    }
}

/// Shows the open remainder of that bug.
#[test]
#[should_panic(expected = "distrusted replicas add polls")]
fn hedged_calls_poll_as_rarely_with_distrusted_replicas_as_without() {
    // Only some seeds show it.
    for seed in 8..=40 {
        let [control, count] = [0, 2].map(|liar_count| measure_polls_with_hedges(seed, liar_count));
        assert!(count <= control, "distrusted replicas add polls: {count} against {control}");
    }
}

#[test]
fn replicas_that_lie_only_to_a_client_with_direct_replies_cost_no_lasting_polls() {
    let [_, later] = measure_faults(true, Fault::WrongReply);
    assert!(later.polls_per_request < 0.05, "{later:?}");
}

#[test]
fn slow_cluster_gets_few_polls() {
    for delay_ms in [20, 40, 100] {
        let mut cluster = start_used_cluster(false);
        cluster.set_one_way_delay(delay_ms * MILLISECOND);
        measure_firm(&mut cluster, 5 * SECOND);
        let figures = measure_firm(&mut cluster, 20 * SECOND);
        assert!(figures.polls_per_request < 0.15, "{delay_ms} ms: {figures:?}");
    }
}
