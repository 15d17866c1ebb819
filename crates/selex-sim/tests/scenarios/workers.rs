//! Replicas that span several workers.

use selex_client::{Stop, StopRefusal};
use selex_sim::{AgreementKind, Load, Operation};
use selex_types::{DiskSpace, WorkerId};

use crate::*;

#[test]
fn dead_worker_in_each_of_five_replicas_does_not_stop_the_service() {
    let mut cluster = Cluster::start(Options { worker_count: 5, ..Options::new(3) });
    cluster.run_workload(2 * SECOND, 50);
    for index in 0..5 {
        cluster.crash_worker(ReplicaId(index), WorkerId(index.into()));
    }
    assert!(measure_max_latency(&mut cluster, 3 * SECOND) < 500 * MILLISECOND);
    cluster.wait_until_repaired();
    assert_eq!(cluster.sum_statuses(|status| status.worker_count.into()), 45);
    assert_eq!(cluster.sum_statuses(|status| status.counters.demotion_count), 0);
}

#[test]
fn buckets_move_to_an_added_worker_and_survive_the_loss_of_the_first() {
    let mut cluster = start_cluster(1);
    cluster.add_worker(ReplicaId(0));
    cluster.run_workload(2 * SECOND, 50);
    cluster.wait_until_settled();
    cluster.destroy_worker(ReplicaId(0), WorkerId(0));
    assert!(cluster.count_stored_versions(ReplicaId(0)) > 0);
    assert!(measure_max_latency(&mut cluster, 2 * SECOND) < 500 * MILLISECOND);
    cluster.wait_until_settled();
}

fn assert_full_tolerance(cluster: &Cluster) {
    let status = cluster.get_cluster_status();
    let states = Vec::from_iter(status.replicas.iter().map(|report| report.describe_state()));
    assert_eq!(status.faulty_count, 0, "{states:?}");
}

#[test]
fn dead_workers_use_up_the_tolerance_of_their_buckets_only() {
    let mut cluster = Cluster::start(Options { worker_count: 8, ..Options::new(3) });
    cluster.run_workload(SECOND, 50);
    cluster.wait_until_settled();
    let mut lost_counts = [0; 64];
    for replica in (0..5).map(ReplicaId) {
        cluster.crash_worker(replica, WorkerId(1));
    }
    cluster.run_for(350 * MILLISECOND);
    let status = cluster.get_cluster_status();
    for own in status.replicas.iter().filter_map(|report| report.status.as_ref()) {
        own.unrecovered_buckets
            .as_ref()
            .unwrap()
            .iter()
            .for_each(|bucket| lost_counts[bucket.index()] += 1);
    }
    let lost_count = lost_counts.into_iter().max().unwrap();
    assert!((1..=3).contains(&lost_count), "{lost_counts:?}");
    assert_eq!((status.faulty_replica_count, status.min_holder_count), (0, 4 - lost_count));
    assert_eq!(status.tolerated_fault_count, Some(3 - lost_count));
    cluster.wait_until_healthy();
    assert_full_tolerance(&cluster);
}

#[test]
fn worker_of_each_replica_is_wiped_as_soon_as_status_tolerates_it() {
    let mut cluster = Cluster::start(Options { worker_count: 3, ..Options::new(1) });
    cluster.wait_until_healthy();
    for replica in cluster.get_replicas().iter() {
        cluster.lose_worker_disk(replica, WorkerId(1), DataLoss::Wipe);
        let status = cluster.get_cluster_status();
        assert_eq!((status.faulty_replica_count, status.tolerated_fault_count), (0, Some(0)));
        while cluster.get_cluster_status().tolerated_fault_count != Some(1) {
            assert!(measure_max_latency(&mut cluster, 100 * MILLISECOND) < 500 * MILLISECOND);
        }
        drop(cluster.check_health());
    }
}

fn drain(cluster: &mut Cluster, replica: ReplicaId, worker: Option<WorkerId>) {
    query_as_administrator(cluster, replica, Query::Drain { worker, is_draining: true });
}

#[test]
fn workers_are_replaced_in_all_replicas_at_once_without_losing_a_holder() {
    let mut cluster = start_cluster(1);
    cluster.run_workload(SECOND, 50);
    cluster.wait_until_healthy();
    let (replicas, old_worker) = (cluster.get_replicas(), WorkerId(0));
    replicas.iter().for_each(|replica| cluster.add_worker(replica));
    cluster.run_workload(200 * MILLISECOND, 50);
    replicas.iter().for_each(|replica| drain(&mut cluster, replica, Some(old_worker)));
    let mut remaining = replicas;
    for _ in 0..100 {
        assert!(measure_max_latency(&mut cluster, 100 * MILLISECOND) < 500 * MILLISECOND);
        assert_full_tolerance(&cluster);
        for replica in remaining.iter() {
            if cluster.get_status(replica).draining_workers == [(old_worker, 0)] {
                // This counts as no fault, so the simulation demands f + 1 holders of every version.
                cluster.remove_worker(replica, old_worker);
                remaining.remove(replica);
            }
        }
    }
    assert_eq!(remaining, ReplicaSet::EMPTY);
    cluster.wait_until_settled();
}

#[test]
fn drain_of_a_worker_waits_until_an_earlier_lease_is_released() {
    let mut cluster = Cluster::start(Options { worker_count: 2, ..Options::new(1) });
    let (replica, worker) = (ReplicaId(0), WorkerId(0));
    cluster.wait_until_healthy();
    let height = cluster.get_status(replica).stable_height;
    query_as_administrator(&mut cluster, replica, Query::LeaseObjects(height));
    drain(&mut cluster, replica, Some(worker));
    cluster.run_workload(10 * SECOND, 50);
    assert_ne!(cluster.get_status(replica).draining_workers, [(worker, 0)]);
    query_as_administrator(&mut cluster, replica, Query::ReleaseObjects(height));
    cluster.run_workload(2 * SECOND, 50);
    assert_eq!(cluster.get_status(replica).draining_workers, [(worker, 0)]);
}

#[test]
fn drained_worker_gets_buckets_only_once_its_successor_stays_away() {
    let mut cluster = Cluster::start(Options { worker_count: 2, ..Options::new(1) });
    let (replica, drained, successor) = (ReplicaId(0), WorkerId(0), WorkerId(1));
    cluster.wait_until_healthy();
    drain(&mut cluster, replica, Some(drained));
    cluster.run_workload(5 * SECOND, 50);
    let check_stop =
        |cluster: &Cluster| cluster.get_cluster_status().check_stop(Stop::Worker(replica, drained));
    assert_eq!(check_stop(&cluster), Ok(()));

    cluster.crash_worker(replica, successor);
    cluster.run_workload(3 * SECOND, 50);
    assert_eq!(cluster.get_status(replica).draining_workers, [(drained, 0)]);
    assert_eq!(cluster.get_cluster_status().tolerated_fault_count, Some(0));
    cluster.resume_replica(replica);
    cluster.wait_until_healthy();
    assert_eq!(check_stop(&cluster), Ok(()));

    cluster.crash_worker(replica, successor);
    cluster.run_workload(8 * SECOND, 50);
    cluster.wait_until_healthy();
    assert_eq!(check_stop(&cluster), Err(StopRefusal::NoSuccessor));
}

#[test]
fn command_releases_only_its_own_drain_and_a_cancellation_ends_all() {
    let (mut cluster, replica) = (start_cluster(1), ReplicaId(1));
    cluster.wait_until_healthy();
    let reserve = |command_id, is_reserved| Query::ReserveStop { command_id, is_reserved };
    for (query, expected) in [
        (reserve(1, true), true),
        (reserve(1, false), false),
        (reserve(1, true), true),
        (reserve(2, true), true),
        (reserve(1, false), true),
        (Query::Drain { worker: None, is_draining: false }, false),
    ] {
        query_as_administrator(&mut cluster, replica, query);
        assert_eq!(cluster.get_status(replica).is_draining, expected);
    }
}

#[test]
fn only_worker_does_not_drain() {
    let mut cluster = start_cluster(1);
    drain(&mut cluster, ReplicaId(0), Some(WorkerId(0)));
    assert_eq!(cluster.get_status(ReplicaId(0)).draining_workers, []);
}

#[test]
fn drained_coordinator_gets_no_requests_and_is_not_demoted() {
    // With seed 4, an executor is late and the drained replica is the next in rank.
    for seed in [Options::new(1).seed, 4] {
        let options = Options { agreement: AgreementKind::Simplex, seed, ..Options::new(1) };
        let (mut cluster, replica) = (Cluster::start(options), ReplicaId(2));
        cluster.wait_until_healthy();
        drain(&mut cluster, replica, None);
        cluster.run_workload(200 * MILLISECOND, 50);
        let count_executions =
            |cluster: &Cluster| cluster.get_status(replica).counters.execution_count;
        let earlier_count = count_executions(&cluster);
        cluster.run_workload(6 * SECOND, 50);
        assert_eq!(count_executions(&cluster), earlier_count);
        assert_eq!(cluster.get_demoted(), ReplicaSet::EMPTY);
        assert_full_tolerance(&cluster);
    }
}

#[test]
fn bucket_without_a_holder_stops_only_its_own_requests() {
    let mut options =
        Options { worker_count: 4, object_count: 1000, max_standby_count: 0, ..Options::new(1) };
    // The requests of the outage exceed this limit.
    options.tuning.max_replay_time = 4 * SECOND;
    let mut cluster = Cluster::start(options);
    cluster.wait_until_healthy();
    let submit_writes = |cluster: &mut Cluster, duration_s: u64| {
        let submit_write = |index: u64| {
            cluster.run_for(100 * MILLISECOND);
            let operation =
                Operation { cost_us: 50_000, ..Operation::write(ObjectId(index % 500)) };
            (
                ObjectId(index % 500),
                cluster.submit_operation(ClientId(1 + index as u32 % 3), operation),
            )
        };
        Vec::from_iter((0..10 * duration_s).map(submit_write))
    };
    submit_writes(&mut cluster, 2);
    // The result of this write is accepted, and its version is only in the memory of the holders.
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    let maintainers = cluster.get_maintainers(OBJECT);
    for replica in maintainers.iter() {
        cluster.crash_worker(replica, cluster.find_storing_worker(replica, OBJECT).unwrap());
    }
    let ordered = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    submit_writes(&mut cluster, 3);
    let buckets = cluster.get_cluster_status().buckets_without_holder;
    let bucket_count = cluster.get_stable_snapshot().bucket_count();
    let get_bucket = |object| selex_types::get_bucket(object, bucket_count);
    assert!(buckets.contains(&get_bucket(OBJECT)), "{buckets:?}");
    let count_uncertified =
        |cluster: &Cluster| cluster.get_status(ReplicaId(0)).uncertified_request_count;
    let blocked_count = count_uncertified(&cluster);

    let requests = submit_writes(&mut cluster, 300);
    cluster.run_for(SECOND);
    assert!(count_uncertified(&cluster) <= blocked_count);
    for (object, request) in requests {
        let submission = cluster.get_submission(request);
        match buckets.contains(&get_bucket(object)) {
            true => {
                assert!(submission.result.is_none() && !submission.refusals.is_empty(), "{object}")
            }
            false => assert!(
                submission.get_latency().is_some_and(|latency| latency < SECOND),
                "{object}"
            ),
        }
    }
    cluster.resume_replica(maintainers.iter().next().unwrap());
    cluster.wait_for_answer(ordered);
    cluster.wait_for_all_answers();
    cluster.wait_for_checkpoint();
    cut_power(&mut cluster);
    cluster.wait_until_healthy();
}

/// Crashes all workers during a write of `object`, and restarts all but the holders of `OBJECT`.
fn assert_write_is_answered_without_holders(cluster: &mut Cluster, object: ObjectId) {
    let maintainers = cluster.get_maintainers(OBJECT);
    let holders = Vec::from_iter(
        maintainers.iter().map(|it| (it, cluster.find_storing_worker(it, OBJECT).unwrap())),
    );
    let operation = Operation { cost_us: 100_000, ..Operation::write(object) };
    let request = cluster.submit_operation(CLIENT, operation);
    cluster.run_for(50 * MILLISECOND);
    for replica in cluster.get_replicas().iter() {
        cluster.get_workers(replica).into_iter().for_each(|it| cluster.crash_worker(replica, it));
    }
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_status(ReplicaId(0)).uncertified_request_count, 1);
    cluster.get_replicas().iter().for_each(|replica| cluster.resume_replica(replica));
    holders.into_iter().for_each(|(replica, worker)| cluster.crash_worker(replica, worker));
    cluster.wait_for_answer(request);
    assert_ne!(cluster.get_cluster_status().buckets_without_holder, []);
}

#[test]
fn overdue_request_is_executed_while_another_bucket_has_no_holder() {
    let mut cluster =
        Cluster::start(Options { worker_count: 2, max_standby_count: 0, ..Options::new(1) });
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.wait_until_settled();
    let maintainers = cluster.get_maintainers(OBJECT);
    let has_holder = |&object: &ObjectId| cluster.get_maintainers(object) != maintainers;
    let other_object = (0..).map(ObjectId).find(has_holder).unwrap();
    assert_write_is_answered_without_holders(&mut cluster, other_object);
    cluster.call_operation(CLIENT, Operation::write(other_object)).unwrap();
}

#[test]
fn ordered_request_is_executed_from_a_standby_while_its_bucket_has_no_holder() {
    let mut cluster =
        Cluster::start(Options { worker_count: 2, max_standby_count: 1, ..Options::new(1) });
    cluster.wait_until_settled();
    assert_write_is_answered_without_holders(&mut cluster, OBJECT);
}

#[test]
fn outputs_do_not_close_admission_while_a_bucket_has_no_holder() {
    let mut options =
        Options { worker_count: 2, object_count: 3000, max_standby_count: 0, ..Options::new(1) };
    (options.mean_object_bytes, options.tuning.max_replay_time) = (Some(2_000_000), 4 * SECOND);
    let mut cluster = Cluster::start(options);
    cluster.wait_until_healthy();
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    let maintainers = cluster.get_maintainers(OBJECT);
    for replica in maintainers.iter() {
        cluster.crash_worker(replica, cluster.find_storing_worker(replica, OBJECT).unwrap());
    }
    let ordered = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.run_for(2 * SECOND);
    let buckets = cluster.get_cluster_status().buckets_without_holder;
    let bucket_count = cluster.get_stable_snapshot().bucket_count();
    let mut objects = (0..3000)
        .map(ObjectId)
        .cycle()
        .filter(|&object| !buckets.contains(&selex_types::get_bucket(object, bucket_count)));
    for step in 0..4000 {
        if step == 3500 {
            assert!(cluster.get_status(ReplicaId(0)).stored_request_count > 3500);
            cluster.resume_replica(maintainers.iter().next().unwrap());
        }
        let operation = Operation { cost_us: 8000, ..Operation::write(objects.next().unwrap()) };
        cluster.call_operation(ClientId(2), operation).unwrap();
        let backlog_percent = cluster.get_status(ReplicaId(0)).checkpoint_backlog_percent;
        assert!(backlog_percent < 70, "the backlog is {backlog_percent}% at step {step}");
    }
    cluster.wait_for_answer(ordered);
    cluster.wait_for_checkpoint();
    cut_power(&mut cluster);
    cluster.wait_until_healthy();
}

#[test]
fn first_worker_to_start_does_not_fill_its_disk_with_the_buckets_of_the_others() {
    let mut cluster =
        Cluster::start(Options { worker_count: 2, max_standby_count: 0, ..Options::new(1) });
    let replica = ReplicaId(0);
    cluster.wait_until_settled();
    cluster.set_disk_space(replica, WorkerId(0), DiskSpace::Critical);
    cluster.run_for(SECOND);
    let version_count = cluster.count_stored_versions(replica);
    cluster.crash_worker(replica, WorkerId(1));
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.count_stored_versions(replica), version_count);
    cluster.resume_replica(replica);
    cluster.wait_until_healthy();
}

#[test]
fn workers_that_join_all_replicas_are_filled_as_fast_as_those_that_join_one() {
    for added_count in [1, 3] {
        let [one, all] = [1, 4].map(|replica_count| {
            let mut options = Options { object_count: 20_000, ..Options::new(1) };
            options.hardware.one_way_delay = MILLISECOND;
            let mut cluster = Cluster::start(options);
            cluster.wait_until_healthy();
            for replica in (0..replica_count).map(ReplicaId) {
                (0..added_count).for_each(|_| cluster.add_worker(replica));
            }
            cluster.run_for(100 * MILLISECOND);
            cluster.run_until(100 * SECOND, |cluster| {
                match cluster.sum_statuses(|status| status.incomplete_bucket_count.into()) {
                    0 => Ok(()),
                    count => Err(format!("{count} buckets are incomplete")),
                }
            })
        });
        println!("{added_count} workers: {one:?} for one replica, and {all:?} for all");
        assert!(all < 2 * one, "{one:?} for one replica, and {all:?} for all");
    }
}

fn count_backups(cluster: &Cluster) -> u64 {
    cluster.sum_statuses(|status| status.counters.backup_task_count)
}

#[test]
fn sibling_hides_the_stall_of_a_worker() {
    let mut options = Options { worker_count: 3, object_count: 2000, ..Options::new(1) };
    options.hardware.max_stall = 100 * MILLISECOND;
    // No other replica hedges.
    options.tuning.min_busy_hedge_delay = SECOND;
    let mut cluster = Cluster::start(options);
    let report = cluster.run_load(&Load::new(600), 10 * SECOND);
    assert!(report.get_latency(99) < 30 * MILLISECOND, "{report}");
    assert!(count_backups(&cluster) > 0 && report.executions_per_request < 2.1, "{report}");
    cluster.wait_until_settled();
}

#[test]
fn long_task_gets_no_backup() {
    let mut cluster = Cluster::start(Options { worker_count: 2, ..Options::new(1) });
    let operation = Operation { cost_us: 100_000, ..Operation::write(OBJECT) };
    cluster.call_operation(CLIENT, operation).unwrap();
    assert_eq!(count_backups(&cluster), 0);
}

#[test]
fn chain_of_writes_is_rebuilt_in_few_rounds_after_all_workers_restart() {
    let mut options = Options { checkpoint_interval_ms: 20_000, ..Options::new(1) };
    options.hardware.one_way_delay = 5 * MILLISECOND;
    let mut cluster = Cluster::start(options);
    cluster.wait_for_checkpoint();
    for _ in 0..1000 {
        cluster.submit_operation(CLIENT, Operation { cost_us: 500, ..Operation::write(OBJECT) });
        cluster.run_for(MILLISECOND);
    }
    cluster.wait_for_all_answers();
    cluster.run_for(SECOND);
    for replica in cluster.get_replicas().iter() {
        cluster.crash_worker(replica, WorkerId(0));
        cluster.resume_replica(replica);
    }
    let request = cluster.submit_operation(CLIENT, Operation::read(OBJECT));
    let latency = cluster.wait_for_answer(request).get_latency().unwrap();
    assert!(latency < 2 * SECOND, "{latency:?}");
}
