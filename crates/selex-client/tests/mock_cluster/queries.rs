use std::sync::{Arc, OnceLock};

use selex_client::ReplicaState::*;
use selex_client::{Client, ClientOptions, ClusterStatus, Health, QueryError, Stop, StopRefusal};
use selex_config::{ClusterConfig, ClusterDirectory};
use selex_types::*;

use crate::mock::*;

fn create_status() -> ReplicaStatus {
    ReplicaStatus {
        is_voting: true,
        is_ready: true,
        worker_count: 1,
        progress: Progress { voters: ReplicaSet::all(10), ..Progress::default() },
        stable_height: Height(9),
        recovery: RecoveryStatus {
            start_height: Some(Height(1)),
            complete_height: Some(Height(5)),
        },
        ..Default::default()
    }
}

#[tokio::test]
async fn one_faulty_replica_changes_only_its_own_row() {
    let cluster = MockCluster::start(|index, _| {
        let mut status = create_status();
        if index == 3 {
            status.demoted = vec![(ReplicaId(0), FaultKind::Silent); 5];
            (status.repairing, status.suspected) = (ReplicaSet::all(4), ReplicaSet::all(4));
            (status.stable_root, status.applied_sequence) = (Digest([1; 32]), Sequence(u64::MAX));
            let event = DemotionEvent { time: Timestamp(1), replica: ReplicaId(0), fault: None };
            (status.progress.voters, status.progress.demotion_events) =
                (ReplicaSet::EMPTY, vec![event; 5]);
            (status.progress.is_overloaded, status.progress.outage) =
                (true, Some(Outage::NotFinishing));
        }
        Response::Query(QueryResponse::Status(status.into()))
    })
    .await;
    let status = cluster.client.get_cluster_status(LONG_TIMEOUT).await;
    let states: Vec<_> = status.replicas.iter().map(|report| report.state).collect();
    assert_eq!((status.health, &status.events[..]), (Health::Serving, &[][..]));
    assert_eq!(states, [Healthy, Healthy, Healthy, Diverged]);
    assert_eq!(
        (status.applied_sequence, status.tolerated_fault_count),
        (Some(Sequence(0)), Some(0))
    );
}

#[test]
fn replica_without_the_logic_version_in_force_has_no_worker() {
    let reports = [2, 2, 3, 1].map(|version| {
        let (logic_version, max_logic_version) = (LogicVersion(2), LogicVersion(version));
        Ok(ReplicaStatus { logic_version, max_logic_version, ..create_status() })
    });
    let status = ClusterStatus::compare_reports(reports.into());
    let states: Vec<_> = status.replicas.iter().map(|report| report.state).collect();
    assert_eq!(states, [Healthy, Healthy, Healthy, NoWorker]);
    assert_eq!(status.tolerated_fault_count, Some(0));
}

#[test]
fn health_is_unknown_without_the_voting_replicas_that_a_call_needs() {
    let unreachable = Err(QueryError::Timeout { replica: ReplicaId(3), timeout: LONG_TIMEOUT });
    let fetching = ReplicaStatus { is_voting: false, ..create_status() };
    let mut stalled = fetching.clone();
    stalled.progress.outage = Some(Outage::NotOrdering);
    for (third_report, expected) in [
        (Ok(create_status()), Health::Serving),
        (Ok(fetching), Health::Serving),
        (Ok(stalled), Health::Unknown),
        (unreachable.clone(), Health::Unknown),
    ] {
        let reports = [Ok(create_status()), Ok(create_status()), third_report, unreachable.clone()];
        assert_eq!(ClusterStatus::compare_reports(reports.into()).health, expected);
    }
}

#[test]
fn claims_of_a_weak_quorum_count() {
    let mut statuses = vec![create_status(); 10];
    for status in &mut statuses[..4] {
        status.demoted = vec![(ReplicaId(8), FaultKind::WrongOutcome)];
        status.repairing = ReplicaSet::single(ReplicaId(9));
    }
    let status = ClusterStatus::compare_reports(statuses.into_iter().map(Ok).collect());
    assert_eq!(status.replicas[8].describe_state(), "demoted (wrong results)");
    assert_eq!(status.replicas[9].state, Repairing);
    assert_eq!((status.tolerated_fault_count, status.has_quorum), (Some(1), true));
}

#[test]
fn replica_without_a_checkpoint_from_after_its_start_uses_a_tolerated_fault() {
    let mut statuses = vec![create_status(); 4];
    statuses[2].recovery.start_height = None;
    let status = ClusterStatus::compare_reports(statuses.into_iter().map(Ok).collect());
    assert_eq!((status.replicas[2].state, status.tolerated_fault_count), (Repairing, Some(0)));
}

#[test]
fn repair_is_shown_instead_of_a_demotion_unless_the_replica_has_lied() {
    for (fault, complete_height, expected) in [
        (FaultKind::Silent, None, "repairing"),
        (FaultKind::Silent, Some(Height(5)), "demoted (silent)"),
        (FaultKind::WrongBytes, None, "demoted (wrong object bytes)"),
    ] {
        let demoted = vec![(ReplicaId(2), fault)];
        let mut statuses = vec![ReplicaStatus { demoted, ..create_status() }; 4];
        statuses[2].recovery.complete_height = complete_height;
        let status = ClusterStatus::compare_reports(statuses.into_iter().map(Ok).collect());
        assert_eq!(status.replicas[2].describe_state(), expected);
    }
}

#[test]
fn health_names_an_archiver_that_a_weak_quorum_waits_for() {
    for (report_count, is_named) in [(1, false), (2, true)] {
        let mut statuses = vec![create_status(); 4];
        for status in &mut statuses[..report_count] {
            status.history.archived_sequence = Some(Sequence(0));
            (status.history.over_share_client_count, status.history.time_left_s) = (1, Some(600));
        }
        let status = ClusterStatus::compare_reports(statuses.into_iter().map(Ok).collect());
        assert_eq!(status.describe_health().contains("ARCHIVER"), is_named);
        assert_eq!(status.describe_health().contains("in about 10 min"), is_named);
    }
}

#[test]
fn full_history_is_a_partial_outage() {
    let mut status = create_status();
    (status.history.archived_sequence, status.history.is_full) = (Some(Sequence(0)), true);
    let health = ClusterStatus::compare_reports(vec![Ok(status); 4]).describe_health();
    assert!(health.starts_with("PARTIAL OUTAGE: the history is full"), "{health}");
    assert!(health.contains("--detach"), "{health}");
}

#[test]
fn replica_whose_votes_do_not_arrive_uses_a_tolerated_fault() {
    let create_report = |index| {
        let mut status = ReplicaStatus { replica: ReplicaId(index), ..create_status() };
        status.progress.voters = ReplicaSet::all(3).without(status.replica);
        Ok(status)
    };
    let status = ClusterStatus::compare_reports((0..4).map(create_report).collect());
    let states: Vec<_> = status.replicas.iter().map(|report| report.state).collect();
    assert_eq!(
        (states, status.tolerated_fault_count),
        (vec![Healthy, Healthy, Healthy, NotVoting], Some(0))
    );
}

#[tokio::test]
async fn query_errors_name_their_cause() {
    let cluster = MockCluster::start(|index, _| match index {
        0 => Response::Query(QueryResponse::Unauthorized),
        _ => Response::Query(QueryResponse::Workers(Vec::new())),
    })
    .await;
    cluster.replicas[2].abort();
    let ask = |replica| cluster.client.get_replica_status(ReplicaId(replica), LONG_TIMEOUT);
    assert!(matches!(ask(0).await, Err(QueryError::Unauthorized { .. })));
    assert!(matches!(ask(1).await, Err(QueryError::UnexpectedResponse { .. })));
    assert!(matches!(ask(2).await, Err(QueryError::Unreachable { .. })));
    assert!(matches!(ask(4).await, Err(QueryError::Unreachable { .. })));
}

#[tokio::test]
async fn membership_of_a_weak_quorum_is_adopted_and_stored() {
    let next = Arc::new(OnceLock::<Membership>::new());
    let reported = next.clone();
    let cluster =
        MockCluster::start(move |index, message| match (index, message, reported.get()) {
            (0, ClientMessage::Query { .. }, Some(next)) => {
                Response::Query(QueryResponse::Membership(Membership { epoch: 99, ..next.clone() }))
            }
            (1 | 2, ClientMessage::Query { .. }, Some(next)) => {
                Response::Query(QueryResponse::Membership(next.clone()))
            }
            (2 | 4, ClientMessage::Submit(..), _) => reply_with("right"),
            _ => Response::Nothing,
        })
        .await;
    let mut membership = Membership { epoch: 1, ..cluster.membership.clone() };
    membership.members[3] = cluster.start_spare(4).await;
    next.set(membership.clone()).unwrap();

    let path = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(path.path());
    let parameters = Parameters {
        execution: ExecutionMode::Selective,
        bucket_count: 2,
        checkpoint_interval_ms: 1000,
        service: Default::default(),
    };
    let config = ClusterConfig {
        id: CLUSTER,
        parameters,
        membership: cluster.membership.clone(),
        restored_from: Vec::new(),
    };
    directory.save_cluster(&config).unwrap();
    let client = Client::open(path.path(), ClientOptions::default()).unwrap();
    // The second matching reply comes from the new member.
    client.call(&cluster.identity, "payload".into()).await.unwrap();
    assert_eq!(*client.watch_membership().borrow(), membership);
    while directory.load_cluster_for_client().unwrap().membership != membership {
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    }
    // Another process stores what it learned earlier, or from the cluster before a restore.
    for (id, epoch) in [(CLUSTER, 3), (CLUSTER, 2), (ClusterId([4; 16]), 9)] {
        Client::store_membership(&directory, id, &Membership { epoch, ..membership.clone() })
            .unwrap();
        assert_eq!(directory.load_cluster_for_client().unwrap().membership.epoch, 3);
    }
}

#[tokio::test]
async fn membership_is_adopted_through_a_slow_link() {
    let next = Arc::new(OnceLock::<Membership>::new());
    let (reported, delay) = (next.clone(), std::time::Duration::from_millis(1200));
    let cluster = MockCluster::start(move |_, _| {
        Response::DelayedQuery(delay, QueryResponse::Membership(reported.get().unwrap().clone()))
    })
    .await;
    next.set(Membership { epoch: 1, ..cluster.membership.clone() }).unwrap();
    let mut changes = cluster.client.watch_membership();
    tokio::time::timeout(LONG_TIMEOUT, changes.changed()).await.unwrap().unwrap();
}

#[test]
fn lost_objects_are_confirmed_for_each_bucket() {
    // The last replica lies.
    let reports = [[(1, 3), (2, 4)], [(1, 3), (3, 5)], [(2, 4), (3, 5)], [(1, 90), (4, 90)]];
    let reports = reports.map(|counts| {
        Ok(ReplicaStatus {
            lost_object_count: counts.iter().map(|(_, count)| count).sum(),
            lost_counts_by_bucket: counts.map(|(bucket, count)| (BucketId(bucket), count)).into(),
            ..create_status()
        })
    });
    assert_eq!(ClusterStatus::compare_reports(reports.into()).lost_object_count, Some(12));
}

fn create_statuses(replica_count: u8) -> Vec<ReplicaStatus> {
    let create = |index| ReplicaStatus { replica: ReplicaId(index), ..create_status() };
    (0..replica_count).map(create).collect()
}

fn compare_statuses(statuses: &[ReplicaStatus]) -> ClusterStatus {
    ClusterStatus::compare_reports(statuses.iter().cloned().map(Ok).collect())
}

#[test]
fn drained_replicas_and_lost_holders_count_once_against_a_stop() {
    let mut statuses = create_statuses(7);
    statuses[1].is_draining = true;
    statuses[2].recovery.complete_height = None;
    statuses[2].unrecovered_buckets = Some([BucketId(5)].into_iter().collect());
    let status = compare_statuses(&statuses);
    assert_eq!((status.faulty_count, status.tolerated_fault_count), (1, Some(0)));
    let [healthy, draining, faulty] = [0, 1, 2].map(|index| ReplicaSet::single(ReplicaId(index)));
    assert_eq!(status.check_stop(Stop::Replicas(draining.union(faulty))), Ok(()));
    let expected = StopRefusal::NoTolerance { stopped: healthy, faulty, draining };
    assert_eq!(status.check_stop(Stop::Replicas(healthy)), Err(expected));
}

#[test]
fn last_worker_that_must_keep_running_uses_no_tolerated_fault() {
    for (needed_count, expected) in [(0, 0), (7, 1)] {
        let mut statuses = create_statuses(4);
        statuses[0].draining_workers = vec![(WorkerId(1), needed_count)];
        let status = compare_statuses(&statuses);
        assert_eq!(status.tolerated_fault_count, Some(expected));
        assert!(status.check_stop(Stop::Replicas(ReplicaSet::single(ReplicaId(1)))).is_err());
    }
}

#[test]
fn worker_may_stop_only_if_its_replica_is_complete_without_it() {
    let check_stop = |connected: &[u16], draining: &[(u16, u32)], unrecovered: Option<u16>| {
        let mut statuses = create_statuses(4);
        let own = &mut statuses[0];
        own.worker_count = connected.len() as u16;
        own.versions.workers =
            connected.iter().map(|&id| (WorkerId(id), SupportedVersions::BUILD)).collect();
        own.draining_workers = draining.iter().map(|&(id, count)| (WorkerId(id), count)).collect();
        own.unrecovered_buckets = unrecovered.map(|count| (0..count).map(BucketId).collect());
        compare_statuses(&statuses).check_stop(Stop::Worker(ReplicaId(0), WorkerId(1)))
    };
    assert_eq!(check_stop(&[1, 2], &[(1, 0)], Some(0)), Ok(()));
    assert_eq!(check_stop(&[1, 2], &[(1, 3)], Some(0)), Err(StopRefusal::HasData(3)));
    assert_eq!(check_stop(&[1, 2], &[(1, 0)], None), Err(StopRefusal::Repairing));
    assert_eq!(check_stop(&[1, 2], &[(1, 0), (2, 0)], Some(0)), Err(StopRefusal::NoSuccessor));
    assert_eq!(check_stop(&[1, 2], &[], Some(0)), Err(StopRefusal::NotDraining));
    assert_eq!(check_stop(&[2], &[], Some(0)), Ok(()));
    assert_eq!(check_stop(&[2], &[], Some(1)), Err(StopRefusal::Repairing));
    assert_eq!(check_stop(&[], &[], Some(0)), Err(StopRefusal::NoSuccessor));
}
