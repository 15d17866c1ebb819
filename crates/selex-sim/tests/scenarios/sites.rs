//! Replicas in several sites, as in `workloads/sites.toml`.

use std::collections::BTreeSet;
use std::ops::Range;

use selex_sim::byzantine::EmptyClaims;
use selex_sim::{AgreementKind, DiskSpeed, Hardware, Load, Operation};
use selex_types::ReplicaStatus;
use selex_types::limits::PAGE_BYTES;

use crate::slow_disks::set_disk_speeds;
use crate::*;

/// Returns the cluster and the replicas of a near site. The round trips are multiplied by `factor`.
fn start_sites(factor: u32) -> (Cluster, ReplicaSet) {
    let sites = [(0..3, 2), (3..6, 2), (6..9, 2), (9..10, 25)].map(|(replicas, round_trip_ms)| {
        (replicas.map(ReplicaId).collect(), factor * round_trip_ms * MILLISECOND)
    });
    let cluster = Cluster::start(Options {
        sites: sites.into(),
        object_count: 4000,
        agreement: AgreementKind::Simplex,
        ..Options::create_one_machine()
    });
    (cluster, sites[1].0)
}

#[test]
fn distant_replica_is_avoided_besides_those_of_a_lost_site() {
    let (mut cluster, site) = start_sites(2);
    let load = Load::new(150);
    crash_replicas(&mut cluster, site, DataLoss::None);
    cluster.run_load(&load, 5 * SECOND);
    let count_executions = |cluster: &Cluster| {
        [0, 9].map(|index| cluster.get_status(ReplicaId(index)).counters.execution_count)
    };
    let earlier = count_executions(&cluster);
    cluster.run_load(&load, 5 * SECOND);
    let [near, distant] = count_executions(&cluster);
    assert!(
        2 * (distant - earlier[1]) < near - earlier[0],
        "from {earlier:?} to {near}, {distant}"
    );
}

#[test]
fn distant_replica_delays_calls_only_after_the_loss_of_a_site() {
    let (mut cluster, site) = start_sites(1);
    let load = Load::new(300);
    cluster.run_load(&load, 2 * SECOND);
    let healthy = cluster.run_load(&load, 3 * SECOND);
    assert!(healthy.get_latency(99) <= 50 * MILLISECOND, "{healthy}");
    crash_replicas(&mut cluster, site, DataLoss::None);
    let first = cluster.get_submissions().len();
    let degraded = cluster.run_load(&load, 6 * SECOND);
    println!("{healthy}\n{degraded}");
    assert!(degraded.get_latency(99) <= 150 * MILLISECOND, "{degraded}");
    assert!(degraded.get_latency(100) <= SECOND, "{degraded}");
    // The calls that were open at the end meet the same limits, while the load continues.
    let end = cluster.get_submissions().len();
    cluster.run_load(&load, SECOND);
    let get_latency = |call: &Submission| call.get_latency().expect("the call has ended");
    let mut latencies =
        Vec::from_iter(cluster.get_submissions()[first..end].iter().map(get_latency));
    latencies.sort_unstable();
    let [p99, max] =
        [latencies.len() * 99 / 100, latencies.len() - 1].map(|index| latencies[index]);
    assert!(p99 <= 150 * MILLISECOND && max <= SECOND, "p99 {p99:?}, max {max:?}");
}

#[test]
fn distant_replica_is_no_entry_replica() {
    let distant = ReplicaId(3);
    let sites = vec![
        (ReplicaSet::all(4).without(distant), 2 * MILLISECOND),
        (ReplicaSet::single(distant), 25 * MILLISECOND),
    ];
    let find_entry = |seed| {
        let mut cluster = Cluster::start(Options { seed, sites: sites.clone(), ..Options::new(1) });
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
        cluster.run_for(SECOND);
        cluster.get_entry_replica().unwrap()
    };
    assert_eq!(ReplicaSet::from_iter((1..=24).map(find_entry)), sites[0].0);
}

fn create_sites<const N: usize>(
    replicas: [Range<u8>; N],
    round_trips_ms: [u32; N],
) -> Vec<(ReplicaSet, Duration)> {
    let sets = replicas.into_iter().map(|replicas| replicas.map(ReplicaId).collect());
    sets.zip(round_trips_ms.map(|round_trip_ms| round_trip_ms * MILLISECOND)).collect()
}

/// Ten replicas in four sites, with small objects. `round_trips_ms` has each site's distance.
fn create_site_options(round_trips_ms: [u32; 4]) -> Options {
    Options {
        sites: create_sites([0..3, 3..6, 6..8, 8..10], round_trips_ms),
        object_count: 20_000,
        mean_object_bytes: Some(1000),
        bucket_count: 64,
        cache_bytes: 100 << 20,
        client_weights: vec![1; 64],
        ..Options::new(3)
    }
}

/// The same with four replicas in three sites.
fn create_small_site_options(round_trips_ms: [u32; 3]) -> Options {
    let sites = create_sites([0..1, 1..3, 3..4], round_trips_ms);
    Options {
        max_faults: 1,
        sites,
        agreement: AgreementKind::Simplex,
        ..create_site_options([0; 4])
    }
}

/// Asserts that the whole load is accepted, that the stable checkpoint does not age, and that status
/// names the faulty site.
fn assert_checkpoints_continue(options: Options, inject_fault: impl Fn(&mut Cluster, ReplicaSet)) {
    let (site, mut cluster) = (options.sites[0].0, Cluster::start(options));
    let load = Load { zipf_exponent: 0.3, cost_us: 500..=500, write_share: 0.8, ..Load::new(400) };
    cluster.run_load(&load, 5 * SECOND);
    assert_eq!(list_overdue_writers(&cluster), ReplicaSet::EMPTY);
    inject_fault(&mut cluster, site);
    for _ in 0..9 {
        let report = cluster.run_load(&load, 5 * SECOND);
        // A faulty replica counts its own true claims, so only a correct one shows progress.
        let age_ms = cluster.get_status(ReplicaId(3)).progress.checkpoint_age_ms.unwrap();
        assert!(report.accepted_per_second > 340.0 && age_ms < 25_000, "{age_ms} ms; {report}");
    }
    assert_eq!(cluster.sum_statuses(|status| status.counters.demotion_count), 0);
    assert_eq!(list_overdue_writers(&cluster), site);
    let status = cluster.get_cluster_status();
    assert_eq!(status.faulty_count, site.len());
    assert!(status.describe_health().contains("writes are overdue: 0"), "{status:?}");
}

fn list_overdue_writers(cluster: &Cluster) -> ReplicaSet {
    let reports = cluster.get_cluster_status().replicas.into_iter();
    reports.filter(|report| report.has_overdue_writes).map(|report| report.replica).collect()
}

fn hang_disks(cluster: &mut Cluster, site: ReplicaSet) {
    set_disk_speeds(cluster, site, DiskSpeed { sync_delay: 3600 * SECOND, ..DiskSpeed::UNLIMITED });
}

#[test]
fn checkpoints_continue_while_the_disks_of_a_site_hang() {
    assert_checkpoints_continue(create_site_options([80; 4]), hang_disks);
}

#[test]
fn checkpoints_continue_without_standbys_while_the_disks_of_a_site_hang() {
    let options = Options { max_standby_count: 0, ..create_small_site_options([40, 100, 200]) };
    assert_checkpoints_continue(options, hang_disks);
}

#[test]
fn checkpoints_continue_while_a_distant_site_never_claims() {
    assert_checkpoints_continue(create_small_site_options([300; 3]), |cluster, site| {
        site.iter().for_each(|replica| cluster.add_behavior(replica, EmptyClaims));
    });
}

#[test]
fn replica_is_no_overdue_writer_after_its_return_or_once_its_claims_resume() {
    let (mut cluster, replica) = (start_cluster(1), ReplicaId(0));
    cluster.add_behavior(replica, EmptyClaims);
    cluster.run_for(5 * SECOND);
    cluster.crash_replica(replica, DataLoss::None);
    cluster.run_for(20 * SECOND);
    cluster.resume_replica(replica);
    cluster.run_for(8 * SECOND);
    assert_eq!(list_overdue_writers(&cluster), ReplicaSet::EMPTY);
    cluster.run_for(8 * SECOND);
    assert_eq!(list_overdue_writers(&cluster), ReplicaSet::single(replica));
    cluster.make_correct(replica);
    cluster.run_for(3 * SECOND);
    assert_eq!(list_overdue_writers(&cluster), ReplicaSet::EMPTY);
}

/// Wipes a replica, and returns the share of the bandwidth at which it fetches its objects.
fn measure_refill_share(options: Options, link_bytes_per_second: u64) -> f64 {
    let hardware = Hardware { link_bytes_per_second, ..options.hardware };
    let mut cluster = Cluster::start(Options { hardware, ..options });
    let replica = ReplicaId(0);
    cluster.wait_until_healthy();
    restart_replicas(&mut cluster, ReplicaSet::single(replica), DataLoss::Wipe);
    let check_status = |is_expected: fn(&ReplicaStatus) -> bool| {
        move |cluster: &mut Cluster| match cluster.get_status(replica) {
            status if is_expected(&status) => Ok(()),
            status => Err(format!("{} buckets are incomplete", status.incomplete_bucket_count)),
        }
    };
    cluster.run_until(20 * SECOND, check_status(|status| status.stable_height.0 > 0));
    cluster.take_fetches();
    let duration =
        cluster.run_until(60 * SECOND, check_status(|status| status.incomplete_bucket_count == 0));
    let fetches = cluster.take_fetches().into_iter().filter(|&(other, _)| other == replica);
    let objects = BTreeSet::from_iter(fetches.map(|(_, key)| key.object));
    // The simulated links carry a whole page for each of these objects.
    (objects.len() * PAGE_BYTES) as f64 / duration.as_secs_f64() / link_bytes_per_second as f64
}

#[test]
fn refill_across_sites_uses_half_of_the_link() {
    for round_trips_ms in [[30; 4], [10, 10, 100, 300]] {
        let options = Options { max_standby_count: 0, ..create_site_options(round_trips_ms) };
        let share = measure_refill_share(options, 10_000_000);
        assert!(share > 0.5, "{share} with {round_trips_ms:?}");
    }
}

fn create_options_with_small_buckets() -> Options {
    Options {
        object_count: 20_000,
        mean_object_bytes: Some(1000),
        bucket_count: 4096,
        hardware: Hardware { one_way_delay: 50 * MILLISECOND, ..Hardware::UNLIMITED },
        ..Options::new(1)
    }
}

#[test]
fn repair_of_many_small_buckets_uses_half_of_a_long_link() {
    let options = Options { max_standby_count: 0, ..create_options_with_small_buckets() };
    let share = measure_refill_share(options, 10_000_000);
    assert!(share > 0.5, "{share}");
}

#[test]
fn standby_fills_many_small_buckets_at_once() {
    let (mut cluster, replica) =
        (Cluster::start(create_options_with_small_buckets()), ReplicaId(0));
    cluster.wait_until_healthy();
    restart_replicas(&mut cluster, ReplicaSet::single(replica), DataLoss::Wipe);
    cluster.run_for(20 * SECOND);
    let is_missing = |&object: &ObjectId| {
        cluster.rank_replicas(object)[2] == replica
            && cluster.find_storing_worker(replica, object).is_none()
    };
    assert_eq!((0..1000).map(ObjectId).filter(is_missing).count(), 0);
}
