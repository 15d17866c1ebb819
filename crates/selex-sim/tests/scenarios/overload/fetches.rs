//! The fetches of large objects, on four replicas with two workers each.

use selex_sim::byzantine::AlwaysBusy;
use selex_sim::{DiskSpeed, Load, LoadReport};

use crate::*;

/// Sixteen threads execute this many requests of 4 ms per second, twice each.
const ROOFLINE: f64 = 2000.0;

fn create_options() -> Options {
    Options { max_faults: 1, object_count: 10_000, ..Options::create_slice(4) }
}

/// Offers `share` of the roofline, and returns the figures of the 3 s after the first 2 s.
fn measure_load(cluster: &mut Cluster, share: f64) -> LoadReport {
    let load = Load { timeout: 2 * SECOND, ..Load::new((ROOFLINE * share) as u32) };
    cluster.run_load(&load, 2 * SECOND);
    let report = cluster.run_load(&load, 3 * SECOND);
    println!("{share}: {report}");
    report
}

#[test]
fn overload_keeps_the_rate_and_fetches_no_more_bytes_per_request() {
    let [normal, overload] =
        [0.7, 1.5].map(|share| measure_load(&mut Cluster::start(create_options()), share));
    assert!(overload.accepted_per_second > 0.92 * ROOFLINE);
    // It is 43 KB if tasks move between workers whatever the size of their objects.
    assert!(overload.fetched_bytes_per_request < normal.fetched_bytes_per_request.min(40_000.0));
}

#[test]
fn overload_of_the_disks_causes_few_fetches_and_no_replay() {
    let mut options = create_options();
    options.hardware.disk = DiskSpeed::new(10 << 20);
    options.hardware.is_page_cache_warm = false;
    let mut cluster = Cluster::start(options);
    let byte_counts = [(); 3].map(|()| measure_load(&mut cluster, 1.0).fetched_bytes_per_request);
    assert!(byte_counts.iter().sum::<f64>() / 3.0 < 80e3, "{byte_counts:?}");
    assert_eq!(cluster.sum_statuses(|status| status.counters.replayed_request_count), 0);
}

#[test]
fn replica_that_is_always_busy_delays_no_request() {
    let mut cluster = Cluster::start(create_options());
    cluster.add_behavior(ReplicaId(1), AlwaysBusy);
    let report = measure_load(&mut cluster, 0.5);
    assert!(report.get_latency(100) < 200 * MILLISECOND);
    assert!(report.max_checkpoint_age < 2 * SECOND);
}
