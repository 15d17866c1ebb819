//! Flow control of the messages that replicas repeat. See journal/bugs/liars-9-repeats-saturate-links.md.

use selex_sim::byzantine::{Behavior, Rewritten, Sender, send_at_once};
use selex_sim::{AgreementKind, Conditions, Hardware};
use selex_types::{Heartbeat, PeerMessage};

use crate::slow_ordering::{count_errors, send_calls};
use crate::*;

const LINK_BYTES_PER_SECOND: u64 = 125_000;
const RESTARTED: ReplicaId = ReplicaId(1);
const BACKLOG_LENGTH: u64 = 1500;

/// Sends no receipts, and `echo_us` in each heartbeat.
#[derive(Debug)]
struct FalseEchoes {
    echo_us: u64,
}

impl Behavior for FalseEchoes {
    fn rewrite_peer_message(
        &self,
        _: &mut Sender,
        _: ReplicaId,
        message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        match message {
            PeerMessage::Receipts(_) => None,
            PeerMessage::Heartbeat(heartbeat) => send_at_once(PeerMessage::Heartbeat(Heartbeat {
                echo_us: self.echo_us,
                ..heartbeat
            })),
            message => send_at_once(message),
        }
    }
}

fn start_simplex_cluster(options: Options) -> Cluster {
    let agreement = AgreementKind::Simplex;
    let mut cluster = Cluster::start(Options { agreement, object_count: 1000, ..options });
    cluster.run_for(3 * SECOND);
    cluster
}

/// Restarts [`RESTARTED`] after `BACKLOG_LENGTH` requests that no checkpoint covers.
fn restart_with_backlog(options: Options) -> Cluster {
    let mut cluster = start_simplex_cluster(options);
    let (calls, _) = send_calls(&mut cluster, BACKLOG_LENGTH, MILLISECOND / 4, SECOND / 4);
    assert_eq!(count_errors(calls), 0);
    restart_replicas(&mut cluster, ReplicaSet::single(RESTARTED), DataLoss::None);
    cluster
}

#[test]
fn receipt_queries_leave_overloaded_links_to_ordering_while_logs_are_slow() {
    let hardware = Hardware { link_bytes_per_second: LINK_BYTES_PER_SECOND, ..Hardware::UNLIMITED };
    let mut cluster = start_simplex_cluster(Options { seed: 12, hardware, ..Options::new(1) });
    cluster.shorten_attempts(CLIENT);
    let (log_write_delay, max_disk_delay) = (400 * MILLISECOND, Duration::ZERO);
    cluster.set_conditions(Conditions { log_write_delay, max_disk_delay, ..Conditions::default() });
    cluster.run_for(30 * log_write_delay);
    assert_eq!(count_errors(send_calls(&mut cluster, 6000, SECOND / 400, 90 * SECOND).0), 0);
}

#[test]
fn ordering_continues_while_a_restarted_replica_queries_receipts_on_slow_links() {
    let mut cluster = restart_with_backlog(Options::new(1));
    for replica in cluster.get_replicas().iter() {
        cluster.set_link_speed(replica, LINK_BYTES_PER_SECOND);
    }
    assert_eq!(count_errors(send_calls(&mut cluster, 120, SECOND / 4, 5 * SECOND).0), 0);
    assert!(cluster.get_status(RESTARTED).is_ready);
}

#[test]
fn false_echoes_of_one_peer_do_not_delay_the_receipts_of_the_others() {
    for echo_us in [0, 1, u64::MAX] {
        let options = Options { checkpoint_interval_ms: 60_000, ..Options::new(1) };
        let mut cluster = restart_with_backlog(options);
        cluster.add_behavior(ReplicaId(2), FalseEchoes { echo_us });
        cluster.run_until(2 * SECOND, |cluster| {
            let count = cluster.get_status(RESTARTED).counters.certified_request_count;
            (count >= BACKLOG_LENGTH).then_some(()).ok_or(format!("{count} are certified"))
        });
    }
}
