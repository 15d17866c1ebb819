//! A request with a crash record of release 0.3 keeps its certified outcome.

use selex_sim::Operation;
use selex_types::Failure;

use crate::aborts::start_cluster_after_checkpoint;
use crate::stalls::set_stalling;
use crate::*;

/// Lets `replicas` crash in their stalled executions, and restarts all with a service that returns.
fn abandon_executions(cluster: &mut Cluster, replicas: ReplicaSet) {
    cluster.run_for(4 * SECOND);
    replicas.iter().for_each(|replica| cluster.abandon_execution(replica));
    set_stalling(cluster, cluster.get_replicas(), false);
    cut_power(cluster);
}

#[test]
fn legacy_crashes_do_not_abort_a_certified_result() {
    for crashed_count in 1..=4 {
        let mut cluster = start_cluster_after_checkpoint(20_000);
        let (replicas, crashed) = (cluster.get_replicas(), get_ranked(&cluster, 0..crashed_count));
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
        cluster.run_for(SECOND);
        set_stalling(&mut cluster, replicas, true);
        crash_replicas(&mut cluster, replicas, DataLoss::None);
        replicas.iter().for_each(|replica| cluster.resume_replica(replica));
        abandon_executions(&mut cluster, crashed);
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
        cluster.wait_for_checkpoint();
    }
}

#[test]
fn certified_abort_after_legacy_crashes_stays_an_abort() {
    let mut cluster = start_cluster_after_checkpoint(20_000);
    let replicas = cluster.get_replicas();
    set_stalling(&mut cluster, replicas, true);
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    abandon_executions(&mut cluster, replicas);
    assert_eq!(*cluster.wait_for_answer(request).get_result(), Err(Failure::Aborted));
    cluster.run_for(SECOND);
    cut_power(&mut cluster);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.wait_for_checkpoint();
}
