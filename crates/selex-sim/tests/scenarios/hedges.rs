//! Hedges on machines that lose time to other guests.

use selex_sim::{Load, LoadReport};

use crate::*;

fn start_separate_machines() -> Cluster {
    Cluster::start(Options { object_count: 5000, ..Options::create_separate_machines() })
}

/// Returns the report of 3 s after a warm-up, and the share of hedges in their executions.
fn measure_load(cluster: &mut Cluster, requests_per_second: u32) -> (LoadReport, f64) {
    let load = Load { cost_us: 1150..=3400, zipf_exponent: 0.3, ..Load::new(requests_per_second) };
    let count_hedges = |it: &Cluster| it.sum_statuses(|it| it.counters.hedged_request_count);
    cluster.run_load(&load, 2 * SECOND);
    let initial_count = count_hedges(cluster);
    let report = cluster.run_load(&load, 3 * SECOND);
    let execution_count = report.latencies.len() as f64 * report.executions_per_request;
    let hedge_share = (count_hedges(cluster) - initial_count) as f64 / execution_count;
    (report, hedge_share)
}

#[test]
fn idle_threads_shorten_the_wait_for_slow_machines() {
    let mut cluster = start_separate_machines();
    cluster.share_hosts();
    let (report, hedge_share) = measure_load(&mut cluster, 1200);
    // With hedges for stalls only, it is 140 to 160 ms.
    assert!(report.get_latency(95) < 120 * MILLISECOND, "{report}");
    assert!(hedge_share < 0.25, "{hedge_share}");
}

#[test]
fn saturated_threads_hedge_only_stalls() {
    let mut cluster = start_separate_machines();
    cluster.share_hosts();
    let (report, hedge_share) = measure_load(&mut cluster, 4000);
    assert!(hedge_share < 0.03, "{hedge_share} with {report}");
}

#[test]
fn idle_threads_do_not_hedge_equally_fast_machines() {
    let (report, hedge_share) = measure_load(&mut start_separate_machines(), 1200);
    assert!(hedge_share < 0.03, "{hedge_share} with {report}");
}
