//! Archivers in the replicated state.

use selex_protocol::coordinator::HistoryRetention;
use selex_sim::Operation;
use selex_types::{
    AdminCommand, ArchiveAcknowledgement, ArchivedRange, ArchiverId, Revision, Sequence,
};

use super::datasets::replace_version;
use super::run_command;
use crate::history::{
    flood_history, restart_three_replicas_in_turn, send_failing_command, start_with_retention,
};
use crate::*;

const FIRST: ArchiverId = ArchiverId([1; 8]);
const SECOND_ARCHIVER: ArchiverId = ArchiverId([2; 8]);
const SHORT_RETENTION: HistoryRetention =
    HistoryRetention { max_age: Duration::from_secs(5), max_bytes: None };

fn acknowledge_archive(
    cluster: &mut Cluster,
    archiver: ArchiverId,
    archived_sequence: Sequence,
    replaces_unnamed: bool,
) {
    let acknowledgement = ArchiveAcknowledgement {
        archiver,
        location: "host:/archive".into(),
        archived_sequence,
        may_attach: true,
        replaces_unnamed,
        previous_sequence: archived_sequence,
        may_rewind: true,
        first_pending_dataset: 1,
    };
    run_command(cluster, ADMINISTRATOR, AdminCommand::AcknowledgeArchive(acknowledgement)).unwrap();
}

fn acknowledge_all_records(cluster: &mut Cluster, archiver: ArchiverId, replaces_unnamed: bool) {
    cluster.run_for(3 * SECOND);
    let sequence = cluster.get_status(ReplicaId(0)).certified_sequence;
    acknowledge_archive(cluster, archiver, sequence, replaces_unnamed);
}

fn detach_archiver(cluster: &mut Cluster, archiver: ArchiverId) {
    run_command(cluster, ADMINISTRATOR, AdminCommand::DetachArchiver { archiver }).unwrap();
}

/// Returns how many replicas have the first record, after a load that outlasts [`SHORT_RETENTION`].
fn count_whole_histories(cluster: &mut Cluster) -> u64 {
    cluster.run_workload(10 * SECOND, 5);
    cluster.wait_for_all_answers();
    cluster.sum_statuses(|status| (status.history.first_sequence == Sequence(1)).into())
}

fn wipe_each_replica(cluster: &mut Cluster) {
    for replica in cluster.get_replicas().iter() {
        restart_replicas(cluster, ReplicaSet::single(replica), DataLoss::Wipe);
        cluster.wait_until_healthy();
    }
}

#[test]
fn records_and_datasets_stay_for_the_slowest_archiver_until_it_is_detached() {
    let mut cluster =
        Cluster::start(Options { history_retention: SHORT_RETENTION, ..Options::new(1) });
    acknowledge_archive(&mut cluster, FIRST, Sequence(0), false);
    (1..=3).for_each(|number| replace_version(&mut cluster, number));
    acknowledge_all_records(&mut cluster, SECOND_ARCHIVER, false);
    cluster.run_for(70 * SECOND);
    wipe_each_replica(&mut cluster);
    cut_power(&mut cluster);
    assert_eq!(count_whole_histories(&mut cluster), 4);
    cluster.run_for(70 * SECOND);
    assert_eq!(cluster.list_stored_datasets(), [1, 2, 3]);
    let archivers = cluster.get_cluster_status().archivers;
    assert_eq!(Vec::from_iter(archivers.iter().map(|it| it.id)), [FIRST, SECOND_ARCHIVER]);

    detach_archiver(&mut cluster, FIRST);
    acknowledge_all_records(&mut cluster, SECOND_ARCHIVER, false);
    assert_eq!(count_whole_histories(&mut cluster), 0);
    cluster.run_for(70 * SECOND);
    assert_eq!(cluster.list_stored_datasets(), [3]);
    assert_eq!(cluster.get_cluster_status().archivers.len(), 1);
}

#[test]
fn acknowledgement_and_detachment_pass_a_full_history() {
    for is_detached in [false, true] {
        let history_retention = HistoryRetention { max_bytes: Some(300_000), ..Default::default() };
        let client_weights = vec![1; 40];
        let mut cluster =
            Cluster::start(Options { history_retention, client_weights, ..Options::new(1) });
        acknowledge_archive(&mut cluster, FIRST, Sequence(0), false);
        cluster.run_workload(8 * SECOND, 400);
        let status = cluster.get_status(ReplicaId(0)).history;
        assert_eq!((status.first_sequence, status.is_full), (Sequence(1), true), "{status:?}");
        match is_detached {
            true => detach_archiver(&mut cluster, FIRST),
            false => acknowledge_all_records(&mut cluster, FIRST, false),
        }
        cluster.call_operation(OTHER_CLIENT, Operation::write(OBJECT)).unwrap();
    }
}

#[test]
fn one_client_cannot_displace_the_records_that_a_named_archiver_lacks() {
    let mut cluster = start_with_retention(3600 * SECOND);
    acknowledge_archive(&mut cluster, FIRST, Sequence(0), false);
    assert!(flood_history(&mut cluster, 12 * SECOND));
    cluster.call_operation(OTHER_CLIENT, Operation::write(OBJECT)).unwrap();
    let status = cluster.get_status(ReplicaId(0)).history;
    assert_eq!((status.first_sequence, status.over_share_client_count), (Sequence(1), 1));

    // The flooding client sends the acknowledgement too, which counts from its checkpoint on.
    acknowledge_all_records(&mut cluster, FIRST, false);
    cluster.wait_for_checkpoint();
    assert!(!flood_history(&mut cluster, SECOND));
}

#[test]
fn full_history_of_a_named_archiver_stays_full_across_wipes() {
    let history_retention = HistoryRetention { max_bytes: Some(300_000), ..Default::default() };
    let client_weights = vec![1; 40];
    let mut cluster =
        Cluster::start(Options { history_retention, client_weights, ..Options::new(1) });
    acknowledge_archive(&mut cluster, FIRST, Sequence(0), false);
    cluster.run_workload(8 * SECOND, 400);
    let status = cluster.get_status(ReplicaId(0)).history;
    assert!(send_failing_command(&mut cluster, OTHER_CLIENT, 1, SECOND / 2));
    assert!(!send_failing_command(&mut cluster, ADMINISTRATOR, 1, SECOND / 2));

    restart_three_replicas_in_turn(&mut cluster, DataLoss::Wipe);
    let restarted = cluster.get_status(ReplicaId(0)).history;
    assert_eq!((restarted.first_sequence, restarted.is_full), (Sequence(1), true));
    assert!(restarted.byte_count < status.byte_count + 10_000, "{restarted:?}");
}

#[test]
fn small_administrative_commands_count_against_a_share_with_a_named_archiver() {
    let history_retention = HistoryRetention { max_bytes: Some(200_000), ..Default::default() };
    let mut cluster = Cluster::start(Options { history_retention, ..Options::new(1) });
    acknowledge_archive(&mut cluster, FIRST, Sequence(0), false);
    assert!((0..60).any(|_| send_failing_command(&mut cluster, CLIENT, 1500, 250 * MILLISECOND)));
}

#[test]
fn unnamed_archiver_outlasts_the_activation_until_it_is_carried_over() {
    let mut cluster =
        Cluster::start(Options { history_retention: SHORT_RETENTION, ..create_unnamed_options() });
    cluster.wait_until_healthy();
    let range = ArchivedRange { base: Sequence(0), last: Sequence(0) };
    for replica in cluster.get_replicas().iter() {
        query_as_administrator(&mut cluster, replica, Query::AcknowledgeArchive(Some(range)));
    }
    let command = AdminCommand::SetRevision { revision: Revision::R5 as u8 };
    run_command(&mut cluster, ADMINISTRATOR, command).unwrap();
    acknowledge_all_records(&mut cluster, SECOND_ARCHIVER, false);
    wipe_each_replica(&mut cluster);
    assert_eq!(count_whole_histories(&mut cluster), 4);
    assert_eq!(cluster.get_cluster_status().unnamed_archived_sequence, Some(Sequence(0)));

    acknowledge_all_records(&mut cluster, FIRST, true);
    assert_eq!(count_whole_histories(&mut cluster), 0);
    assert_eq!(cluster.get_cluster_status().unnamed_archived_sequence, None);
}

#[test]
fn activation_without_an_archiver_keeps_no_record() {
    let mut cluster =
        Cluster::start(Options { history_retention: SHORT_RETENTION, ..create_unnamed_options() });
    let command = AdminCommand::SetRevision { revision: Revision::R5 as u8 };
    run_command(&mut cluster, ADMINISTRATOR, command).unwrap();
    assert_eq!(count_whole_histories(&mut cluster), 0);
}
