//! Replicas in several sites, as in `workloads/sites.toml`.

use selex_sim::{AgreementKind, Load, Operation};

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
    let degraded = cluster.run_load(&load, 6 * SECOND);
    println!("{healthy}\n{degraded}");
    assert!(degraded.get_latency(99) <= 150 * MILLISECOND, "{degraded}");
    assert!(degraded.get_latency(100) <= SECOND && degraded.unanswered_count < 50, "{degraded}");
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
