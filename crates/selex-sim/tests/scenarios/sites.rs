//! Replicas in several sites, as in `workloads/sites.toml`.

use selex_sim::{AgreementKind, Load};

use crate::*;

#[test]
fn distant_replica_delays_calls_only_after_the_loss_of_a_site() {
    let sites = [(0..3, 2), (3..6, 2), (6..9, 2), (9..10, 25)].map(|(replicas, round_trip_ms)| {
        (replicas.map(ReplicaId).collect(), round_trip_ms * MILLISECOND)
    });
    let mut cluster = Cluster::start(Options {
        sites: sites.into(),
        object_count: 4000,
        agreement: AgreementKind::Simplex,
        ..Options::create_one_machine()
    });
    let load = Load::new(300);
    cluster.run_load(&load, 2 * SECOND);
    let healthy = cluster.run_load(&load, 3 * SECOND);
    assert!(healthy.get_latency(99) <= 50 * MILLISECOND, "{healthy}");
    crash_replicas(&mut cluster, sites[1].0, DataLoss::None);
    let degraded = cluster.run_load(&load, 6 * SECOND);
    println!("{healthy}\n{degraded}");
    assert!(degraded.get_latency(99) <= 150 * MILLISECOND, "{degraded}");
    assert!(degraded.get_latency(100) <= SECOND && degraded.unanswered_count < 50, "{degraded}");
}
