//! Datasets: which version a request reads, and how long the workers keep each.

use selex_client::{Stop, StopRefusal};
use selex_protocol::coordinator::HistoryRetention;
use selex_sim::Operation;
use selex_types::{
    Access, AccessMode, AdminCommand, Answer, ArchivedRange, DatasetStatement, DatasetVersion,
    Failure, Sequence, Signed, WorkerId,
};

use super::run_command;
use crate::*;

const NAME: &str = "risk";

fn create_reader(mode: AccessMode, object: ObjectId) -> Operation {
    let mut operation = Operation::new(mode, [object]);
    operation.accesses.push(Access { object: ObjectId::dataset(NAME), mode: AccessMode::Read });
    Operation { cost_us: 3000, ..operation }
}

/// Stages and uploads the version `number`, and waits until 2f + 1 replicas have it.
fn upload_version(cluster: &mut Cluster, number: u32) -> DatasetVersion {
    let version = Cluster::create_dataset_version(number);
    let command = AdminCommand::StageDataset { name: NAME.into(), content: version.content };
    run_command(cluster, ADMINISTRATOR, command).unwrap();
    cluster.upload_dataset(ReplicaId(0), version);
    cluster.run_for(SECOND);
    let holder_count = cluster.sum_statuses(|status| {
        let mut reports = status.dataset_progress.iter();
        reports.any(|report| report.version == version && report.is_stored).into()
    });
    assert!(holder_count as usize >= cluster.get_membership().quorums().strong());
    version
}

fn list_statements(cluster: &Cluster) -> Vec<Signed<DatasetStatement>> {
    let replicas = cluster.get_replicas().iter();
    replicas.flat_map(|replica| cluster.get_status(replica).dataset_statements).collect()
}

fn create_activation(
    version: DatasetVersion,
    statements: &[Signed<DatasetStatement>],
) -> AdminCommand {
    AdminCommand::ActivateDataset { name: NAME.into(), version, statements: statements.into() }
}

pub(super) fn replace_version(cluster: &mut Cluster, number: u32) {
    let version = upload_version(cluster, number);
    let command = create_activation(version, &list_statements(cluster));
    run_command(cluster, ADMINISTRATOR, command).unwrap();
}

fn acknowledge_archive(cluster: &mut Cluster, last: Sequence) {
    let query = Query::AcknowledgeArchive(Some(ArchivedRange { base: Sequence(0), last }));
    for replica in cluster.get_replicas().iter() {
        query_as_administrator(cluster, replica, query.clone());
    }
}

fn get_sequence(submission: &Submission) -> Sequence {
    match submission.get_answer() {
        Some(&Answer::Ordered { sequence, result: Ok(_) }) => sequence,
        answer => panic!("the answer is {answer:?}"),
    }
}

#[test]
fn each_request_reads_the_version_at_its_position_also_across_power_losses() {
    for (max_faults, has_power_losses) in [(1, false), (1, true), (3, false), (3, true)] {
        let mut cluster = start_cluster(max_faults);
        let (mut activations, mut requests) = (Vec::new(), Vec::new());
        for number in 1..=4 {
            let version = upload_version(&mut cluster, number);
            for index in 0..60 {
                // The writes form a chain, which is executed on predicted inputs.
                let operation = match index % 2 {
                    0 => create_reader(AccessMode::Write, OBJECT),
                    _ => create_reader(AccessMode::Read, ObjectId(index % 5)),
                };
                requests.push(cluster.submit_operation(CLIENT, operation));
                if index == 30 {
                    let command = create_activation(version, &list_statements(&cluster));
                    activations.push(cluster.submit_admin(ADMINISTRATOR, command));
                }
                cluster.run_for(MILLISECOND);
            }
            if has_power_losses {
                cut_power(&mut cluster);
            }
            cluster.wait_for_all_answers();
        }
        let get_sequence = |&handle| get_sequence(cluster.get_submission(handle));
        let activations = Vec::from_iter(activations.iter().map(get_sequence));
        for sequence in requests.iter().map(get_sequence) {
            let count = activations.iter().filter(|&&activation| activation < sequence).count();
            assert_eq!(cluster.find_read_dataset(sequence).unwrap_or(0), count as u32);
        }
        cluster.wait_until_settled();
    }
}

#[test]
fn replica_without_the_version_delays_no_other_request_and_is_not_complete() {
    let mut cluster = start_cluster(1);
    let lacking = cluster.get_maintainers(OBJECT).without(ReplicaId(0)).iter().next().unwrap();
    cluster.block_dataset_transfers(lacking, true);
    replace_version(&mut cluster, 1);
    for _ in 0..2 {
        cluster.call_operation(CLIENT, create_reader(AccessMode::Write, OBJECT)).unwrap();
        assert!(measure_max_latency(&mut cluster, 2 * SECOND) < SECOND);
        assert!(!cluster.get_status(lacking).recovery.is_complete());
        cluster.block_dataset_transfers(lacking, false);
        cluster.wait_until_healthy();
        cluster.block_dataset_transfers(lacking, true);
        restart_replicas(&mut cluster, [lacking].into_iter().collect(), DataLoss::Wipe);
        cluster.run_for(10 * SECOND);
    }
}

#[test]
fn administrator_activates_no_version_without_the_statements_of_2f_plus_1_members() {
    let mut cluster = start_cluster(1);
    upload_version(&mut cluster, 1);
    let outdated = list_statements(&cluster);
    let version = Cluster::create_dataset_version(2);
    let stage = AdminCommand::StageDataset { name: NAME.into(), content: version.content };
    run_command(&mut cluster, ADMINISTRATOR, stage).unwrap();
    [2, 3]
        .into_iter()
        .for_each(|replica| cluster.block_dataset_transfers(ReplicaId(replica), true));
    cluster.upload_dataset(ReplicaId(0), version);
    cluster.run_for(SECOND);
    let statements = list_statements(&cluster);
    assert_eq!(statements.len(), 2);
    let mut forged = statements[0].clone();
    forged.body.replica = ReplicaId(2);
    for third in [statements[0].clone(), forged, outdated[2].clone()] {
        let command = create_activation(version, &[&statements[..], &[third]].concat());
        let result = run_command(&mut cluster, ADMINISTRATOR, command);
        assert!(
            matches!(&result, Err(Failure::Admin(cause)) if cause.starts_with("2 members")),
            "{result:?}"
        );
    }
    cluster.block_dataset_transfers(ReplicaId(2), false);
    cluster.run_for(SECOND);
    let command = create_activation(version, &list_statements(&cluster));
    run_command(&mut cluster, ADMINISTRATOR, command).unwrap();
}

#[test]
fn request_waits_until_its_executors_have_the_version() {
    let mut cluster = start_cluster(1);
    let version = Cluster::create_dataset_version(1);
    let stage = AdminCommand::StageDataset { name: NAME.into(), content: version.content };
    let result = run_command(&mut cluster, CLIENT, stage.clone());
    assert!(matches!(result, Err(Failure::Admin(_))), "{result:?}");
    // The same effect as a loss of every copy just after the activation.
    let statements = Vec::from_iter(cluster.get_replicas().iter().map(|replica| {
        DatasetStatement { replica, version }
            .sign_with(&selex_sim::create_node_key(replica.index()))
    }));
    for command in [stage, create_activation(version, &statements)] {
        run_command(&mut cluster, ADMINISTRATOR, command).unwrap();
    }
    let request = cluster.submit_operation(CLIENT, create_reader(AccessMode::Write, OBJECT));
    cluster.run_for(3 * SECOND);
    cluster.call_operation(OTHER_CLIENT, Operation::write(ObjectId(1))).unwrap();
    assert_eq!(cluster.get_submission(request).get_answer(), None);
    cluster.upload_dataset(ReplicaId(2), version);
    let sequence = get_sequence(cluster.wait_for_answer(request));
    assert_eq!(cluster.find_read_dataset(sequence), Some(1));
    cluster.wait_until_settled();
}

#[test]
fn former_versions_are_deleted_only_after_the_archiver_has_passed_them() {
    let history_retention = HistoryRetention { max_age: 20 * SECOND, max_bytes: None };
    let mut cluster = Cluster::start(Options { history_retention, ..create_unnamed_options() });
    replace_version(&mut cluster, 1);
    replace_version(&mut cluster, 2);
    assert_eq!(cluster.list_stored_datasets(), [1, 2]);
    cluster.run_for(70 * SECOND);
    assert_eq!(cluster.list_stored_datasets(), [2]);

    acknowledge_archive(&mut cluster, Sequence(4));
    replace_version(&mut cluster, 3);
    replace_version(&mut cluster, 4);
    for _ in 0..2 {
        cluster.run_for(70 * SECOND);
        assert_eq!(cluster.list_stored_datasets(), [2, 3, 4]);
        cut_power(&mut cluster);
    }
    cluster.wait_until_healthy();
    acknowledge_archive(&mut cluster, Sequence(8));
    cluster.run_workload(70 * SECOND, 1);
    assert_eq!(cluster.list_stored_datasets(), [4]);
}

#[test]
fn former_versions_stay_for_a_second_archiver_while_the_history_has_their_records() {
    let mut cluster = Cluster::start(create_unnamed_options());
    cluster.wait_until_healthy();
    acknowledge_archive(&mut cluster, Sequence(0));
    (1..=3).for_each(|number| replace_version(&mut cluster, number));
    cluster.run_for(5 * SECOND);
    acknowledge_archive(&mut cluster, Sequence(6));
    cluster.run_for(70 * SECOND);
    assert_eq!(cluster.list_stored_datasets(), [1, 2, 3]);
    for replica in cluster.get_replicas().iter() {
        restart_replicas(&mut cluster, ReplicaSet::single(replica), DataLoss::Wipe);
        cluster.wait_until_healthy();
    }
    assert_eq!(cluster.list_stored_datasets(), [1, 2, 3]);
}

#[test]
fn unarchived_version_outlasts_a_wipe_of_each_replica() {
    let mut cluster = Cluster::start(create_unnamed_options());
    acknowledge_archive(&mut cluster, Sequence(0));
    replace_version(&mut cluster, 1);
    replace_version(&mut cluster, 2);
    cluster.run_for(70 * SECOND);
    assert_eq!(cluster.list_stored_datasets(), [1, 2]);
    for replica in cluster.get_replicas().iter() {
        restart_replicas(&mut cluster, ReplicaSet::single(replica), DataLoss::Wipe);
        cluster.wait_until_healthy();
    }
    assert_eq!(cluster.list_stored_datasets(), [1, 2], "a version that the archiver needs is lost");
}

#[test]
fn replica_without_an_unarchived_version_is_not_complete_until_the_archiver_detaches() {
    let mut cluster = Cluster::start(create_unnamed_options());
    acknowledge_archive(&mut cluster, Sequence(0));
    replace_version(&mut cluster, 1);
    replace_version(&mut cluster, 2);
    cluster.run_for(70 * SECOND);
    let lacking = ReplicaId(1);
    cluster.block_dataset_transfers(lacking, true);
    restart_replicas(&mut cluster, ReplicaSet::single(lacking), DataLoss::Wipe);
    cluster.upload_dataset(lacking, Cluster::create_dataset_version(2));
    cluster.run_for(70 * SECOND);
    assert!(!cluster.get_status(lacking).recovery.is_complete());
    for replica in cluster.get_replicas().iter() {
        query_as_administrator(&mut cluster, replica, Query::AcknowledgeArchive(None));
    }
    cluster.wait_until_healthy();
    cluster.run_for(70 * SECOND);
    assert_eq!(cluster.list_stored_datasets(), [2]);
}

#[test]
fn replicas_become_healthy_if_the_archiver_attaches_after_the_deletion_of_a_version() {
    let mut cluster = Cluster::start(create_unnamed_options());
    replace_version(&mut cluster, 1);
    replace_version(&mut cluster, 2);
    cluster.run_for(70 * SECOND);
    acknowledge_archive(&mut cluster, Sequence(0));
    cluster.run_for(10 * SECOND);
    cluster.wait_until_healthy();
    restart_replicas(&mut cluster, ReplicaSet::single(ReplicaId(1)), DataLoss::Wipe);
    cluster.wait_until_healthy();
    assert_eq!(cluster.get_status(ReplicaId(1)).history.archived_sequence, Some(Sequence(0)));
    assert_eq!(cluster.list_stored_datasets(), [2]);
}

/// Returns a cluster with an active version, in which each replica has a new worker that cannot get it.
fn start_with_added_workers() -> Cluster {
    let mut cluster = Cluster::start(create_unnamed_options());
    replace_version(&mut cluster, 1);
    cluster.wait_until_healthy();
    for replica in cluster.get_replicas().iter() {
        cluster.add_worker(replica);
        cluster.block_dataset_transfers(replica, true);
    }
    cluster
}

fn assert_readers_are_answered(cluster: &mut Cluster) {
    for index in 0..20 {
        let operation = create_reader(AccessMode::Write, ObjectId(index));
        let request = cluster.submit_operation(CLIENT, operation);
        cluster.run_for(SECOND / 2);
        get_sequence(cluster.get_submission(request));
    }
}

#[test]
fn added_workers_get_no_task_before_they_have_the_version() {
    assert_readers_are_answered(&mut start_with_added_workers());
}

#[test]
fn shared_write_that_added_workers_cannot_execute_stops_no_request_or_checkpoint() {
    let mut cluster = start_with_added_workers();
    cluster.run_for(SECOND);
    let write = create_reader(AccessMode::Write, selex_sim::SHARED_OBJECT);
    let request = cluster.submit_operation(CLIENT, write);
    let sequence = get_sequence(cluster.wait_for_answer(request));
    assert_readers_are_answered(&mut cluster);
    assert!(cluster.get_cluster_status().stable_sequence > Some(sequence));
}

#[test]
fn tasks_move_to_the_first_worker_that_reports_the_version() {
    let mut cluster = start_with_added_workers();
    cluster.run_for(5 * SECOND);
    let submit_reader =
        |index| cluster.submit_operation(CLIENT, create_reader(AccessMode::Write, ObjectId(index)));
    let requests = Vec::from_iter((0..20).map(submit_reader));
    for replica in cluster.get_replicas().iter() {
        cluster.crash_worker(replica, WorkerId(0));
    }
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_submission(requests[0]).get_answer(), None);
    cluster.get_replicas().iter().for_each(|replica| cluster.resume_replica(replica));
    requests.into_iter().for_each(|request| _ = get_sequence(cluster.wait_for_answer(request)));
}

#[test]
fn drained_workers_keep_executing_and_may_not_stop_until_their_successors_have_the_version() {
    let mut cluster = start_with_added_workers();
    let (replicas, worker) = (cluster.get_replicas(), WorkerId(0));
    cluster.run_for(SECOND);
    for replica in replicas.iter() {
        let query = Query::Drain { worker: Some(worker), is_draining: true };
        query_as_administrator(&mut cluster, replica, query);
    }
    let check_stops = |cluster: &Cluster| {
        let status = cluster.get_cluster_status();
        Vec::from_iter(
            replicas.iter().map(|replica| status.check_stop(Stop::Worker(replica, worker))),
        )
    };
    cluster.run_for(10 * SECOND);
    assert_eq!(check_stops(&cluster), [Err(StopRefusal::HasData(1)); 4]);
    assert_readers_are_answered(&mut cluster);
    replicas.iter().for_each(|replica| cluster.block_dataset_transfers(replica, false));
    cluster.run_for(5 * SECOND);
    assert_eq!(check_stops(&cluster), [Ok(()); 4]);
    replicas.iter().for_each(|replica| cluster.remove_worker(replica, worker));
    assert_readers_are_answered(&mut cluster);
}

#[test]
fn version_of_a_leased_checkpoint_outlasts_a_restart_of_each_replica() {
    let mut cluster = start_cluster(1);
    replace_version(&mut cluster, 1);
    cluster.run_for(5 * SECOND);
    let height = cluster.get_status(ReplicaId(0)).stable_height;
    let renew_leases = |cluster: &mut Cluster| {
        for replica in cluster.get_replicas().iter() {
            query_as_administrator(cluster, replica, Query::LeaseObjects(height));
        }
        cluster.run_for(5 * SECOND);
    };
    renew_leases(&mut cluster);
    replace_version(&mut cluster, 2);
    renew_leases(&mut cluster);
    for replica in cluster.get_replicas().iter() {
        restart_replicas(&mut cluster, ReplicaSet::single(replica), DataLoss::None);
        cluster.wait_until_healthy();
        (0..4).for_each(|_| renew_leases(&mut cluster));
    }
    assert_eq!(cluster.list_stored_datasets(), [1, 2]);
    cluster.run_for(70 * SECOND);
    assert_eq!(cluster.list_stored_datasets(), [2]);
}
