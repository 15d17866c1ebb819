use selex_faults::Faults;
use selex_protocol::coordinator::HistoryRetention;
use selex_sim::Operation;
use selex_types::{
    AdminCommand, ClientProfile, Digest, HistoryPosition, HistoryStatus, Refusal, Sequence,
    verify_trust,
};

use super::*;

const REPLICA: ReplicaId = ReplicaId(0);
const MAX_BYTES: u64 = 16 << 20;

fn get_history_status(cluster: &Cluster) -> HistoryStatus {
    cluster.get_status(REPLICA).history
}

/// Reads the history of `replica` from the first request on. Returns the record count and the
/// running hash.
fn read_history(cluster: &mut Cluster, replica: ReplicaId) -> (usize, Digest) {
    let mut end = HistoryPosition { sequence: Sequence(0), digest: Digest::ZERO };
    loop {
        let query = Query::History { first: end.sequence.next() };
        match query_as_administrator(cluster, replica, query) {
            QueryResponse::History { chunks, .. } if !chunks.is_empty() => {
                end = chunks
                    .iter()
                    .fold(end, |end, chunk| end.append_records(&chunk.records).unwrap());
            }
            _ => return (end.sequence.0 as usize, end.digest),
        }
    }
}

fn assert_history_is_complete(cluster: &mut Cluster, replica: ReplicaId) {
    let digest = cluster.get_stable_snapshot().manifest().history_digest;
    let expected = (cluster.get_submissions().len(), digest);
    assert_eq!(read_history(cluster, replica), expected, "replica {replica}");
}

fn wait_until_history_is_complete(cluster: &mut Cluster, replica: ReplicaId) {
    cluster.wait_until_repaired();
    cluster.run_until(60 * SECOND, |cluster| {
        let status = cluster.get_status(replica).history;
        if status.is_complete { Ok(()) } else { Err(format!("{status:?}")) }
    });
}

fn acknowledge_archive(cluster: &mut Cluster, archived: Option<Sequence>) {
    let archived = archived.map(|last| selex_types::ArchivedRange { base: Sequence(0), last });
    for replica in cluster.get_replicas().iter() {
        query_as_administrator(cluster, replica, Query::AcknowledgeArchive(archived));
    }
}

pub fn start_with_retention(max_age: Duration) -> Cluster {
    let history_retention = HistoryRetention { max_age, max_bytes: Some(MAX_BYTES) };
    Cluster::start(Options { history_retention, ..Options::new(1) })
}

fn start_unnamed_with_retention(max_age: Duration) -> Cluster {
    let history_retention = HistoryRetention { max_age, max_bytes: Some(MAX_BYTES) };
    Cluster::start(Options { history_retention, ..create_unnamed_options() })
}

/// Sends 2 MB/s of administrative commands that fail. Returns whether the last one was refused.
pub fn flood_history(cluster: &mut Cluster, duration: Duration) -> bool {
    let (end, mut is_refused) = (cluster.now() + duration, false);
    while cluster.now() < end {
        is_refused = send_failing_command(cluster, ADMINISTRATOR, 60_000, 30 * MILLISECOND);
    }
    is_refused
}

fn set_flooder_weight(cluster: &mut Cluster, weight: u16) {
    let (client, weight) = (ADMINISTRATOR, Some(weight));
    let command = AdminCommand::UpdateClient { client, roles: None, weight, object_quota: None };
    cluster.submit_admin(ADMINISTRATOR, command);
    cluster.run_for(2 * SECOND);
}

/// Returns whether the command was refused within `timeout` for the sender's share of the history.
pub fn send_failing_command(
    cluster: &mut Cluster,
    sender: ClientId,
    name_bytes: usize,
    timeout: Duration,
) -> bool {
    let profile = ClientProfile {
        name: "x".repeat(name_bytes),
        key: create_client_key(CLIENT).public_key(),
        roles: 0,
        is_administrator: false,
        weight: 1,
        object_quota: 0,
    };
    let handle = cluster.submit_admin(sender, AdminCommand::AddClient { client: CLIENT, profile });
    cluster.run_for(timeout);
    let refusals = &cluster.get_submission(handle).refusals;
    let is_refused = refusals.iter().any(|(_, reason)| {
        matches!(reason, Refusal::ArchiverBehind | Refusal::HistoryShareExceeded)
    });
    cluster.abandon_request(handle);
    is_refused
}

#[test]
fn history_has_no_gap_after_power_losses_under_load() {
    let mut cluster = start_cluster(1);
    for step in 0..12 {
        cluster.run_workload(SECOND + step * 83 * MILLISECOND, 50);
        cut_power(&mut cluster);
    }
    cluster.wait_until_settled();
    for replica in cluster.get_replicas().iter() {
        assert_history_is_complete(&mut cluster, replica);
    }
}

#[test]
fn history_has_no_gap_after_a_power_loss_during_stalled_history_writes() {
    let mut cluster = start_cluster(1);
    cluster.set_history_stalled(true);
    cluster.run_workload(3 * SECOND, 50);
    cluster.wait_for_all_answers();
    cut_power(&mut cluster);
    cluster.set_history_stalled(false);
    cluster.wait_until_settled();
    for replica in cluster.get_replicas().iter() {
        assert_history_is_complete(&mut cluster, replica);
    }
}

#[test]
fn wiped_replica_refills_its_history_while_a_peer_sends_wrong_records() {
    let mut cluster = start_cluster(2);
    cluster.run_workload(5 * SECOND, 50);
    cluster.add_behavior(ReplicaId(1), Faults { wrong_object: true, ..Faults::default() });
    restart_replicas(&mut cluster, ReplicaSet::single(REPLICA), DataLoss::Wipe);
    cluster.wait_until_repaired();
    cluster.run_for(5 * SECOND);
    assert_history_is_complete(&mut cluster, REPLICA);
    assert!(cluster.get_status(REPLICA).counters.fetched_history_bytes > 0);
}

#[test]
fn damaged_records_are_fetched_again() {
    let mut cluster = start_cluster(1);
    cluster.run_workload(5 * SECOND, 50);
    cluster.wait_until_settled();
    cluster.damage_history(REPLICA);
    read_history(&mut cluster, REPLICA);
    cluster.run_for(SECOND);
    assert_history_is_complete(&mut cluster, REPLICA);
    assert_eq!(cluster.get_status(REPLICA).counters.damaged_history_count, 1);
}

#[test]
fn old_records_are_released_only_once_the_archiver_has_them() {
    let mut cluster = start_unnamed_with_retention(10 * SECOND);
    acknowledge_archive(&mut cluster, Some(Sequence(0)));
    cluster.run_workload(8 * SECOND, 20);
    cut_power(&mut cluster);
    let status = get_history_status(&cluster);
    assert_eq!((status.first_sequence, status.archived_sequence), (Sequence(1), Some(Sequence(0))));
    assert!((50..100).contains(&status.archive_lag_percent), "{status:?}");

    cluster.run_workload(8 * SECOND, 20);
    let status = get_history_status(&cluster);
    assert_eq!((status.first_sequence, status.archive_lag_percent), (Sequence(1), 100));

    acknowledge_archive(&mut cluster, Some(Sequence(u64::MAX)));
    cluster.run_workload(2 * SECOND, 20);
    let status = get_history_status(&cluster);
    assert!(status.first_sequence > Sequence(100) && status.retained_s <= 10, "{status:?}");
    let response =
        query_as_administrator(&mut cluster, REPLICA, Query::History { first: Sequence(1) });
    let expected =
        QueryResponse::History { oldest_retained: status.first_sequence, chunks: vec![] };
    assert_eq!(response, expected);
    assert_eq!(cluster.sum_statuses(|status| status.counters.fetched_history_bytes), 0);
}

#[test]
fn one_client_cannot_displace_the_records_that_an_archiver_lacks() {
    let mut cluster = start_unnamed_with_retention(3600 * SECOND);
    acknowledge_archive(&mut cluster, Some(Sequence(0)));
    assert!(flood_history(&mut cluster, 12 * SECOND));
    cluster.call_operation(OTHER_CLIENT, Operation::write(OBJECT)).unwrap();
    let status = get_history_status(&cluster);
    assert_eq!((status.first_sequence, status.over_share_client_count), (Sequence(1), 1));
    assert!(status.byte_count < MAX_BYTES * 2 / 3, "{status:?}");

    acknowledge_archive(&mut cluster, Some(Sequence(u64::MAX)));
    assert!(!flood_history(&mut cluster, SECOND));
    acknowledge_archive(&mut cluster, None);
    set_flooder_weight(&mut cluster, 256);
    assert!(!flood_history(&mut cluster, 8 * SECOND));
    let status = get_history_status(&cluster);
    assert!(status.first_sequence > Sequence(1) && status.byte_count <= MAX_BYTES, "{status:?}");
}

#[test]
fn many_clients_are_stopped_before_they_displace_the_records_that_an_archiver_lacks() {
    let history_retention = HistoryRetention { max_bytes: Some(300_000), ..Default::default() };
    // The shares of fewer than 21 clients can end before the history is full.
    let client_weights = vec![1; 40];
    let mut cluster =
        Cluster::start(Options { history_retention, client_weights, ..create_unnamed_options() });
    acknowledge_archive(&mut cluster, Some(Sequence(0)));
    cluster.run_workload(12 * SECOND, 10);
    let status = get_history_status(&cluster);
    assert!(status.time_left_s.is_some_and(|time_s| (20..200).contains(&time_s)), "{status:?}");

    cluster.run_workload(8 * SECOND, 400);
    let status = get_history_status(&cluster);
    assert_eq!((status.first_sequence, status.is_full), (Sequence(1), true), "{status:?}");
    assert!(send_failing_command(&mut cluster, OTHER_CLIENT, 1, SECOND / 2));
    assert!(!send_failing_command(&mut cluster, ADMINISTRATOR, 1, SECOND / 2));

    restart_three_replicas_in_turn(&mut cluster, DataLoss::Wipe);
    let restarted = get_history_status(&cluster);
    assert_eq!((restarted.first_sequence, restarted.is_full), (Sequence(1), true));
    assert!(restarted.byte_count < status.byte_count + 10_000, "{restarted:?}");

    acknowledge_archive(&mut cluster, None);
    cluster.call_operation(OTHER_CLIENT, Operation::write(OBJECT)).unwrap();
}

#[test]
fn two_clients_cannot_displace_the_records_of_others_without_an_archiver() {
    let history_retention = HistoryRetention { max_bytes: Some(8 << 20), ..Default::default() };
    let mut cluster = Cluster::start(Options { history_retention, ..Options::new(1) });
    cluster.call_operation(OTHER_CLIENT, Operation::write(OBJECT)).unwrap();
    let reads = Operation::new(selex_types::AccessMode::Read, (0..32).map(ObjectId));
    let operation = Operation { cost_us: 100, ..reads };
    let end = cluster.now() + 14 * SECOND;
    while cluster.now() < end {
        let handles =
            [CLIENT, ClientId(3)].map(|client| cluster.submit_operation(client, operation.clone()));
        cluster.run_for(2 * MILLISECOND);
        for handle in handles {
            if !cluster.get_submission(handle).refusals.is_empty() {
                cluster.abandon_request(handle);
            }
        }
    }
    let status = get_history_status(&cluster);
    assert_eq!(
        (status.first_sequence, status.over_share_client_count),
        (Sequence(1), 2),
        "{status:?}"
    );
}

#[test]
fn stop_does_not_use_up_the_retention() {
    let mut cluster = start_with_retention(30 * SECOND);
    cluster.run_workload(3 * SECOND, 20);
    cluster.wait_until_settled();
    let replicas = cluster.get_replicas();
    crash_replicas(&mut cluster, replicas, DataLoss::None);
    cluster.run_for(120 * SECOND);
    replicas.iter().for_each(|replica| cluster.resume_replica(replica));
    cluster.run_workload(3 * SECOND, 20);
    cluster.wait_for_all_answers();
    cluster.run_for(3 * SECOND);
    assert_history_is_complete(&mut cluster, REPLICA);
}

#[test]
fn unarchived_records_outlast_the_retention_and_a_wipe_of_each_replica() {
    let mut cluster = start_unnamed_with_retention(10 * SECOND);
    acknowledge_archive(&mut cluster, Some(Sequence(0)));
    cluster.run_workload(12 * SECOND, 20);
    cluster.wait_for_all_answers();
    for replica in cluster.get_replicas().iter() {
        restart_replicas(&mut cluster, ReplicaSet::single(replica), DataLoss::Wipe);
        wait_until_history_is_complete(&mut cluster, replica);
        let status = cluster.get_status(replica).history;
        assert_eq!(
            (status.first_sequence, status.archived_sequence),
            (Sequence(1), Some(Sequence(0)))
        );
    }
    assert_history_is_complete(&mut cluster, REPLICA);
}

#[test]
fn wiped_replica_becomes_complete_although_the_oldest_records_are_released() {
    let mut cluster = start_with_retention(20 * SECOND);
    cluster.run_workload(25 * SECOND, 20);
    restart_replicas(&mut cluster, ReplicaSet::single(REPLICA), DataLoss::Wipe);
    wait_until_history_is_complete(&mut cluster, REPLICA);
    let [own, peer] = [REPLICA, ReplicaId(1)].map(|replica| cluster.get_status(replica).history);
    assert!(own.first_sequence > Sequence(1) && own.retained_s + 1 >= peer.retained_s, "{own:?}");
}

#[test]
fn new_members_offer_a_checkpoint_that_each_earlier_membership_verifies() {
    let (mut cluster, mut memberships) = (start_cluster(1), Vec::new());
    for replica in cluster.get_replicas().iter() {
        memberships.push(cluster.get_membership().clone());
        cluster.replace_replica(replica);
        cluster.finish_replacement();
        wait_until_history_is_complete(&mut cluster, replica);
    }
    // The replacements are the only requests.
    for (after, membership) in (0..).map(Sequence).zip(&memberships) {
        for replica in cluster.get_replicas().iter() {
            let response =
                query_as_administrator(&mut cluster, replica, Query::HistoryCheckpoint { after });
            let QueryResponse::HistoryCheckpoint(Some(header)) = response else {
                panic!("{response:?}")
            };
            assert_eq!(
                verify_trust(&header, selex_sim::CLUSTER, membership),
                Ok(()),
                "{replica} after {after}"
            );
        }
    }
}

#[test]
fn small_administrative_commands_of_an_ordinary_client_count_against_its_share() {
    let history_retention = HistoryRetention { max_bytes: Some(200_000), ..Default::default() };
    let mut cluster = Cluster::start(Options { history_retention, ..create_unnamed_options() });
    acknowledge_archive(&mut cluster, Some(Sequence(0)));
    let is_refused =
        (0..60).any(|_| send_failing_command(&mut cluster, CLIENT, 1500, 250 * MILLISECOND));
    assert!(is_refused, "{:?}", get_history_status(&cluster));
}

#[test]
fn one_client_cannot_displace_the_records_of_others_without_an_archiver() {
    let mut cluster = start_with_retention(3600 * SECOND);
    cluster.call_operation(OTHER_CLIENT, Operation::write(OBJECT)).unwrap();
    flood_history(&mut cluster, 12 * SECOND);
    let first_sequence = get_history_status(&cluster).first_sequence;
    assert_eq!(first_sequence, Sequence(1), "the flood has displaced another client's record");
}

#[test]
fn dominant_client_stays_limited_across_a_restart_until_its_weight_is_raised() {
    let mut cluster = start_with_retention(3600 * SECOND);
    cluster.call_operation(OTHER_CLIENT, Operation::write(OBJECT)).unwrap();
    assert!(flood_history(&mut cluster, 9 * SECOND));
    restart_replicas(&mut cluster, ReplicaSet::single(REPLICA), DataLoss::None);
    cluster.wait_until_healthy();
    flood_history(&mut cluster, 6 * SECOND);
    cluster.call_operation(OTHER_CLIENT, Operation::write(OBJECT)).unwrap();
    let status = get_history_status(&cluster);
    assert_eq!((status.first_sequence, status.over_share_client_count), (Sequence(1), 1));

    set_flooder_weight(&mut cluster, 256);
    assert!(!flood_history(&mut cluster, 8 * SECOND));
    let status = get_history_status(&cluster);
    assert!(status.first_sequence > Sequence(1) && status.over_share_client_count == 0);
}

#[test]
fn flood_is_limited_after_restarts_that_follow_the_last_call_of_another_client() {
    // The last flood is already limited at the restarts.
    for (flood_s, loss) in [(2, DataLoss::None), (2, DataLoss::Wipe), (7, DataLoss::None)] {
        let mut cluster = start_with_retention(3600 * SECOND);
        cluster.call_operation(OTHER_CLIENT, Operation::write(OBJECT)).unwrap();
        assert_eq!(flood_history(&mut cluster, flood_s * SECOND), flood_s == 7);
        restart_three_replicas_in_turn(&mut cluster, loss);
        let is_refused = flood_history(&mut cluster, 12 * SECOND);
        let first_sequence = get_history_status(&cluster).first_sequence;
        assert_eq!((first_sequence, is_refused), (Sequence(1), true), "{flood_s} s, {loss:?}");
    }
}

#[test]
fn only_client_is_not_limited_after_restarts() {
    let mut cluster = start_with_retention(3600 * SECOND);
    flood_history(&mut cluster, 2 * SECOND);
    restart_three_replicas_in_turn(&mut cluster, DataLoss::None);
    assert!((0..24).all(|_| !flood_history(&mut cluster, 500 * MILLISECOND)));
    assert!(get_history_status(&cluster).first_sequence > Sequence(1));
}

pub fn restart_three_replicas_in_turn(cluster: &mut Cluster, loss: DataLoss) {
    cluster.wait_for_checkpoint();
    for replica in (0..3).map(ReplicaId) {
        restart_replicas(cluster, ReplicaSet::single(replica), loss);
        wait_until_history_is_complete(cluster, replica);
    }
}
