//! Lost and damaged data.

use selex_sim::byzantine::{Behavior, Rewritten, Sender};
use selex_sim::{Damage, Operation};
use selex_types::{AccessMode, DiskSpace, Failure, FetchMessage, WorkerId};

use crate::*;

/// Exchanges no objects, and so never completes a repair.
#[derive(Debug)]
struct NoFetches;

impl Behavior for NoFetches {
    fn rewrite_fetch_message(
        &self,
        _: &mut Sender,
        _: ReplicaId,
        _: FetchMessage,
    ) -> Rewritten<FetchMessage> {
        None
    }
}

#[test]
fn three_of_four_maintainers_lose_their_disks() {
    let mut cluster = start_cluster(3);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.wait_for_checkpoint();
    let wiped = get_ranked(&cluster, 0..3);
    restart_replicas(&mut cluster, wiped, DataLoss::Wipe);
    assert_eq!(cluster.get_holders(OBJECT), get_ranked(&cluster, 3..4));
    cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
    cluster.wait_until_settled();
    assert_eq!(cluster.get_holders(OBJECT), get_ranked(&cluster, 0..4));
}

#[test]
fn every_replica_is_wiped_in_turn_under_load() {
    let mut cluster = start_cluster(3);
    for group in [0..3, 3..6, 6..9, 9..10] {
        let wiped = get_ranked(&cluster, group);
        restart_replicas(&mut cluster, wiped, DataLoss::Wipe);
        cluster.run_workload(2 * SECOND, 50);
        cluster.wait_until_repaired();
        assert!(
            wiped.iter().all(|replica| cluster.get_status(replica).counters.state_sync_count > 0)
        );
    }
    cluster.wait_until_settled();
}

#[test]
fn wiped_replica_stays_demoted_while_it_refills() {
    let mut cluster = start_cluster(1);
    let replica = cluster.rank_replicas(OBJECT)[0];
    let wiped = ReplicaSet::single(replica);
    crash_replicas(&mut cluster, wiped, DataLoss::Wipe);
    cluster.wait_until_demoted(wiped);
    cluster.add_behavior(replica, NoFetches);
    cluster.resume_replica(replica);
    cluster.run_for(10 * SECOND);
    assert!(cluster.get_status(replica).is_ready);
    assert_eq!(cluster.get_demoted(), wiped);
    cluster.make_correct(replica);
    cluster.wait_until_demoted(ReplicaSet::EMPTY);
    assert_eq!(cluster.get_status(replica).incomplete_bucket_count, 0);
}

#[test]
fn former_maintainers_keep_their_copies_until_the_present_ones_are_complete() {
    let mut cluster = Cluster::start(Options { max_standby_count: 0, ..Options::new(2) });
    let (absent, holders) = (get_ranked(&cluster, 0..2), get_ranked(&cluster, 2..5));
    crash_replicas(&mut cluster, absent, DataLoss::Wipe);
    cluster.wait_until_demoted(absent);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.wait_for_checkpoint();
    for replica in absent.iter() {
        cluster.add_behavior(replica, NoFetches);
        cluster.resume_replica(replica);
    }
    cluster.wait_until_demoted(ReplicaSet::EMPTY);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_holders(OBJECT), holders);
    absent.iter().for_each(|replica| cluster.make_correct(replica));
    cluster.wait_until_settled();
    assert_eq!(cluster.get_holders(OBJECT), get_ranked(&cluster, 0..3));
}

#[test]
fn buckets_of_a_long_absent_replica_are_replicated_again() {
    let mut cluster = start_cluster(1);
    cluster.crash_replica(cluster.rank_replicas(OBJECT)[0], DataLoss::Wipe);
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.get_holders(OBJECT), get_ranked(&cluster, 1..2));
    cluster.run_for(40 * SECOND);
    assert_eq!(cluster.get_holders(OBJECT), get_ranked(&cluster, 1..3));
}

#[test]
fn damaged_object_is_found_and_repaired() {
    for (damage, is_read) in [Damage::Unreadable, Damage::WrongBytes]
        .map(|damage| [(damage, false), (damage, true)])
        .concat()
    {
        let mut cluster = start_cluster(1);
        let maintainer = cluster.rank_replicas(OBJECT)[0];
        cluster.wait_until_settled();
        cluster.damage_object(maintainer, OBJECT, damage);
        if is_read {
            cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
        }
        cluster.wait_until_settled();
        assert!(cluster.get_status(maintainer).worker_counters.damaged_object_count > 0);
        assert!(cluster.get_holders(OBJECT).contains(maintainer));
    }
}

#[test]
fn lost_object_stops_only_the_requests_that_name_it() {
    let mut cluster = Cluster::start(Options { worker_count: 2, ..Options::new(1) });
    let other = find_distant_object(&cluster);
    cluster.lose_object(OBJECT);
    assert_eq!(cluster.call_operation(CLIENT, Operation::read(OBJECT)), Err(Failure::InputLost));
    // The second pass starts from a checkpoint in which a failed write is the object's version.
    for _ in 0..2 {
        let transfer = Operation::new(AccessMode::Write, [other, OBJECT]);
        for operation in [Operation::read(OBJECT), transfer, Operation::write(OBJECT)] {
            assert_eq!(cluster.call_operation(CLIENT, operation), Err(Failure::ObjectLost(OBJECT)));
            cluster.call_operation(OTHER_CLIENT, Operation::write(other)).unwrap();
        }
        assert!(cluster.wait_for_checkpoint() < 2 * SECOND);
        assert_eq!(cluster.get_status(ReplicaId(0)).lost_objects, [OBJECT]);
        cluster.run_for(SECOND);
        cut_power(&mut cluster);
    }
    cluster.wait_until_throughput_recovers();
}

#[test]
fn object_is_not_declared_lost_while_a_worker_that_may_have_it_is_down() {
    let mut cluster =
        Cluster::start(Options { max_standby_count: 0, worker_count: 2, ..Options::new(1) });
    let ranking = cluster.rank_replicas(OBJECT);
    restart_replicas(&mut cluster, ReplicaSet::single(ranking[0]), DataLoss::Wipe);
    let worker = cluster.find_storing_worker(ranking[1], OBJECT).unwrap();
    cluster.crash_worker(ranking[1], worker);
    cluster.add_worker(ranking[1]);
    let request = cluster.submit_operation(CLIENT, Operation::read(OBJECT));
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.get_submission(request).get_answer(), None);
    cluster.resume_replica(ranking[1]);
    assert!(cluster.wait_for_answer(request).get_result().is_ok());
}

#[test]
fn lost_objects_do_not_block_the_repair_of_other_buckets() {
    let mut cluster = Cluster::start(Options { bucket_count: 64, ..Options::new(1) });
    (0..20).for_each(|object| cluster.lose_object(ObjectId(object)));
    restart_replicas(&mut cluster, ReplicaSet::single(ReplicaId(0)), DataLoss::Wipe);
    cluster.run_for(35 * SECOND);
    for object in (20..40).map(ObjectId) {
        assert_eq!(
            cluster.rank_replicas(object)[..2].iter().copied().collect::<ReplicaSet>(),
            cluster.get_holders(object)
        );
    }
}

#[test]
fn status_counts_the_lost_objects_that_only_their_maintainers_know() {
    let mut cluster =
        Cluster::start(Options { bucket_count: 64, max_standby_count: 0, ..Options::new(1) });
    cluster.wait_until_settled();
    let objects: Vec<_> =
        cluster.get_stable_snapshot().iter_objects().map(|entry| entry.object).collect();
    objects.iter().for_each(|&object| cluster.lose_object(object));
    // Each replica's repair searches its buckets at another time.
    for replica in cluster.get_replicas().iter() {
        restart_replicas(&mut cluster, ReplicaSet::single(replica), DataLoss::Wipe);
        cluster.run_for(40 * SECOND);
    }
    let expected = objects.len() as u64;
    let counts = cluster.get_replicas().iter().map(|id| cluster.get_status(id).lost_object_count);
    assert!(counts.filter(|&count| count == expected).count() <= 1);
    assert_eq!(cluster.get_cluster_status().lost_object_count, Some(expected));
}

#[test]
fn leased_version_stays_confirmed_as_lost_after_failed_writes() {
    let mut cluster = start_cluster(1);
    cluster.wait_for_checkpoint();
    cluster.lose_object(OBJECT);
    assert_eq!(cluster.call_operation(CLIENT, Operation::write(OBJECT)), Err(Failure::InputLost));
    let send_failing_write = |cluster: &mut Cluster| {
        let result = cluster.call_operation(CLIENT, Operation::write(OBJECT));
        assert_eq!(result, Err(Failure::ObjectLost(OBJECT)));
        cluster.wait_for_checkpoint();
    };
    send_failing_write(&mut cluster);
    let leased = cluster.get_stable_snapshot().clone();
    let key = leased.find_object(OBJECT).unwrap().key();
    let query_all = |cluster: &mut Cluster, query: Query, expected: QueryResponse| {
        for replica in cluster.get_replicas().iter() {
            assert_eq!(query_as_administrator(cluster, replica, query.clone()), expected);
        }
    };
    let lease = Query::LeaseObjects(leased.position().height);
    query_all(&mut cluster, lease, QueryResponse::LeaseObjects { is_granted: true });
    (0..5).for_each(|_| send_failing_write(&mut cluster));
    let search = Query::SearchVersion(key);
    query_all(&mut cluster, search.clone(), QueryResponse::SearchVersion { is_lost: true });

    // The record ends with the lease.
    cluster.run_for(70 * SECOND);
    query_all(&mut cluster, search, QueryResponse::SearchVersion { is_lost: false });
}

#[test]
fn added_worker_repairs_buckets_that_only_their_former_owner_has() {
    let options = Options { object_count: 400, mean_object_bytes: Some(40_000), ..Options::new(1) };
    let mut cluster = Cluster::start(options);
    let [replica, stopped] = [0, 1].map(|rank| cluster.rank_replicas(OBJECT)[rank]);
    cluster.crash_replica(stopped, DataLoss::None);
    (0..3).for_each(|_| cluster.add_worker(replica));
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.get_status(replica).incomplete_bucket_count, 0);
}

#[test]
fn buckets_of_an_absent_replica_are_not_copied_to_a_nearly_full_disk() {
    let mut cluster = Cluster::start(Options { max_standby_count: 0, ..Options::new(1) });
    let ranking = cluster.rank_replicas(OBJECT);
    cluster.set_disk_space(ranking[2], WorkerId(0), DiskSpace::Critical);
    cluster.crash_replica(ranking[0], DataLoss::Wipe);
    cluster.run_for(70 * SECOND);
    assert_eq!(cluster.get_holders(OBJECT), get_ranked(&cluster, 1..2));
    cluster.set_disk_space(ranking[2], WorkerId(0), DiskSpace::Sufficient);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_holders(OBJECT), get_ranked(&cluster, 1..3));
}

#[test]
fn lost_object_that_no_request_names_is_listed_and_ends_the_repair() {
    for checkpoint_interval_ms in [200, 1000] {
        let mut cluster = Cluster::start(Options { checkpoint_interval_ms, ..Options::new(1) });
        cluster.wait_until_settled();
        cluster.lose_object(OBJECT);
        // Its repair makes the other replicas read their copies.
        let wiped = get_ranked(&cluster, 0..1);
        restart_replicas(&mut cluster, wiped, DataLoss::Wipe);
        cluster.run_for(30 * SECOND);
        for replica in cluster.get_maintainers(OBJECT).iter() {
            assert_eq!(cluster.get_status(replica).lost_objects, [OBJECT]);
        }
        for replica in cluster.get_replicas().iter() {
            assert_eq!(cluster.get_status(replica).repairing, ReplicaSet::EMPTY);
        }
    }
}

/// In these runs, a link at 100 KB/s delays fetch responses by over 30 s, and then f replicas stop.
#[test]
fn repair_finishes_after_a_congested_link_while_replicas_are_stopped() {
    for seed in [7_106_245, 7_112_316] {
        selex_sim::run_seed_before_activation(seed);
        selex_sim::run_seed(seed);
    }
}

/// In this run, a worker owns a bucket only briefly, and writes its changes ahead of a checkpoint.
#[test]
fn temporary_owner_releases_what_it_has_written_ahead() {
    selex_sim::run_seed_before_activation(5523);
    selex_sim::run_seed(5523);
}

/// One object takes 12 s on the link, which is longer than the maximum timeout of a fetch.
#[test]
fn repair_finishes_on_a_link_on_which_every_fetch_times_out() {
    let (mean_object_bytes, object_count) = (Some(1_200_000), 12);
    let mut cluster = Cluster::start(Options {
        mean_object_bytes,
        object_count,
        max_standby_count: 0,
        ..Options::new(1)
    });
    let replica = ReplicaId(0);
    cluster.wait_for_checkpoint();
    cluster.set_link_speed(replica, 100_000);
    restart_replicas(&mut cluster, ReplicaSet::single(replica), DataLoss::Wipe);
    cluster.run_for(10 * SECOND);
    assert_ne!(cluster.get_status(replica).incomplete_bucket_count, 0);
    cluster.run_until(1800 * SECOND, |cluster| {
        match cluster.get_status(replica).incomplete_bucket_count {
            0 => Ok(()),
            count => Err(format!("replica {replica} has {count} incomplete buckets")),
        }
    });
}

/// Restarts a replica on a link of 400 KB/s, under 20 writes per second. A whole copy of each written
/// version would exceed that rate several times, but one of each object takes under a minute.
/// Unless its disk is wiped, the objects grow to `object_bytes` while it is down.
fn refill_under_write_load(object_count: u64, object_bytes: usize, data_loss: DataLoss) {
    let is_wiped = matches!(data_loss, DataLoss::Wipe);
    let mut cluster = Cluster::start(Options {
        mean_object_bytes: Some(if is_wiped { object_bytes } else { 1000 }),
        object_count,
        max_standby_count: 0,
        ..Options::new(1)
    });
    let replica = ReplicaId(0);
    cluster.wait_for_checkpoint();
    cluster.set_link_speed(replica, 400_000);
    cluster.crash_replica(replica, data_loss);
    let mut objects = (0..object_count).cycle().map(ObjectId);
    if !is_wiped {
        // The replica is too far behind to execute these writes.
        for object in objects.by_ref().take(1400) {
            let resize_to = Some(object_bytes as u32);
            cluster.submit_operation(CLIENT, Operation { resize_to, ..Operation::write(object) });
            cluster.run_for(SECOND / 40);
        }
    }
    cluster.resume_replica(replica);
    write_until_refilled(&mut cluster, replica, objects, 20, 240);
}

fn write_until_refilled(
    cluster: &mut Cluster,
    replica: ReplicaId,
    mut objects: impl Iterator<Item = ObjectId>,
    writes_per_second: u32,
    timeout_s: u32,
) {
    let is_refilled = (1..=timeout_s).any(|second| {
        for object in objects.by_ref().take(writes_per_second as usize) {
            cluster.submit_operation(CLIENT, Operation::write(object));
            cluster.run_for(SECOND / writes_per_second);
        }
        second >= 10 && cluster.get_status(replica).incomplete_bucket_count == 0
    });
    assert!(is_refilled, "replica {replica} has incomplete buckets after {timeout_s} s");
}

#[test]
fn refill_finishes_on_a_limited_link_under_write_load() {
    refill_under_write_load(100, 200_000, DataLoss::Wipe);
}

#[test]
fn refill_finishes_under_write_load_if_one_object_takes_seconds() {
    refill_under_write_load(12, 1_200_000, DataLoss::Wipe);
}

#[test]
fn refill_of_an_outdated_disk_finishes_under_write_load() {
    refill_under_write_load(100, 200_000, DataLoss::None);
    refill_under_write_load(12, 1_200_000, DataLoss::None);
}

/// Wipes a replica under 90 writes of small objects per second, which favor 60 of the 200.
fn refill_small_objects_under_write_load(seed: u64, bytes_per_second: u64, timeout_s: u32) {
    let options =
        Options { seed, mean_object_bytes: Some(30_000), object_count: 200, ..Options::new(1) };
    let (mut cluster, replica) = (Cluster::start(options), ReplicaId(0));
    cluster.wait_for_checkpoint();
    cluster.set_link_speed(replica, bytes_per_second);
    restart_replicas(&mut cluster, ReplicaSet::single(replica), DataLoss::Wipe);
    let objects = (0..).flat_map(|index| [index % 200, index % 60]).map(ObjectId);
    write_until_refilled(&mut cluster, replica, objects, 90, timeout_s);
}

#[test]
fn refill_finishes_if_changed_pages_nearly_fill_the_link() {
    refill_small_objects_under_write_load(Options::new(1).seed, 400_000, 150);
}

/// The changed pages of the replica's buckets need about 300 KB/s.
#[test]
fn refill_finishes_if_pages_change_faster_than_the_link_carries_them() {
    for seed in 1..=3 {
        refill_small_objects_under_write_load(seed, 200_000, 75);
        refill_small_objects_under_write_load(seed, 150_000, 75);
        refill_small_objects_under_write_load(seed, 80_000, 150);
    }
}

/// Wipes one of seven replicas under keyed writes of large objects, on a link of 800 KB/s.
#[test]
fn refill_on_a_slow_link_fetches_little_more_than_its_share() {
    let timeout_s = 80;
    let (mean_object_bytes, object_count) = (Some(1_000_000), 42);
    let options = Options { mean_object_bytes, object_count, ..Options::new(2) };
    let (mut cluster, replica) = (Cluster::start(options), ReplicaId(0));
    cluster.wait_for_checkpoint();
    cluster.set_link_speed(replica, 800_000);
    restart_replicas(&mut cluster, ReplicaSet::single(replica), DataLoss::Wipe);
    let is_refilled = (0..20 * timeout_s).any(|index| {
        let objects = [index, 5 * index + 1].map(|number| ObjectId(number % object_count));
        let operation = Operation::new(AccessMode::Write, objects);
        cluster.submit_with_key(CLIENT, operation, &format!("key-{index}"));
        cluster.run_for(SECOND / 20);
        index >= 200 && cluster.get_status(replica).incomplete_bucket_count == 0
    });
    assert!(is_refilled, "replica {replica} has incomplete buckets after {timeout_s} s");
    let share_bytes: u64 = (cluster.get_stable_snapshot().iter_objects())
        .filter(|entry| {
            entry.object.is_shared() || cluster.get_maintainers(entry.object).contains(replica)
        })
        .map(|entry| entry.size_class.get_byte_count())
        .sum();
    let fetched_bytes = cluster.get_status(replica).worker_counters.fetched_bytes;
    assert!(
        2 * fetched_bytes < 3 * share_bytes,
        "the replica fetched {fetched_bytes} bytes for a share of {share_bytes}"
    );
}

#[test]
fn substitute_releases_its_buckets_despite_leases_from_after_the_maintainer_returned() {
    let mut cluster = Cluster::start(Options { max_standby_count: 0, ..Options::new(1) });
    let [maintainer, substitute] = [0, 2].map(|rank| cluster.rank_replicas(OBJECT)[rank]);
    cluster.crash_replica(maintainer, DataLoss::None);
    cluster.run_for(70 * SECOND);
    let early_height = cluster.get_status(substitute).stable_height;
    let lease_repeatedly = |cluster: &mut Cluster, height: Option<_>| {
        for _ in 0..30 {
            let height = height.unwrap_or(cluster.get_status(substitute).stable_height);
            let response = query_as_administrator(cluster, substitute, Query::LeaseObjects(height));
            assert_eq!(response, QueryResponse::LeaseObjects { is_granted: true });
            cluster.run_for(5 * SECOND);
        }
    };
    cluster.resume_replica(maintainer);
    lease_repeatedly(&mut cluster, Some(early_height));
    assert!(cluster.get_holders(OBJECT).contains(substitute));
    lease_repeatedly(&mut cluster, None);
    assert_eq!(cluster.get_holders(OBJECT), get_ranked(&cluster, 0..2));
}
