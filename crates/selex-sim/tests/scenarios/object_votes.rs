//! Losses and returned copies that too few replicas know for a quorum.

use selex_sim::Operation;
use selex_types::Failure;

use crate::lost_outcomes::assert_only_lost;
use crate::*;

fn restore_objects(cluster: &mut Cluster, replica: ReplicaId, objects: &[ObjectId]) {
    objects.iter().for_each(|&object| cluster.restore_object(replica, object));
    restart_replicas(cluster, ReplicaSet::single(replica), DataLoss::None);
    cluster.wait_until_ready(ReplicaSet::single(replica));
}

/// Every replica has a backup from before the loss of [`OBJECT`], which rejects `operation`.
fn start_cluster_with_listed_object(max_faults: usize, operation: Operation) -> Cluster {
    let mut cluster = Cluster::start(Options { max_standby_count: 0, ..Options::new(max_faults) });
    cluster.wait_for_checkpoint();
    cluster.get_replicas().iter().for_each(|replica| cluster.back_up(replica));
    cluster.lose_object(OBJECT);
    cluster.call_operation(CLIENT, operation).unwrap_err();
    cluster.run_for(SECOND);
    cluster.wait_for_checkpoint();
    cluster
}

#[test]
fn request_is_answered_with_one_returned_copy_while_f_replicas_are_down() {
    for max_faults in [1, 2] {
        for operation in [Operation::read(OBJECT), Operation::write(OBJECT)] {
            let mut cluster = start_cluster_with_listed_object(max_faults, Operation::read(OBJECT));
            let ranking = cluster.rank_replicas(OBJECT);
            restore_objects(&mut cluster, ranking[0], &[OBJECT]);
            for &replica in &ranking[2 * max_faults + 1..] {
                restore_objects(&mut cluster, replica, &[]);
            }
            let stopped = get_ranked(&cluster, 1..max_faults + 1);
            crash_replicas(&mut cluster, stopped, DataLoss::None);
            cluster.wait_for_checkpoint();
            for _ in 0..3 {
                let result = cluster.call_operation(CLIENT, operation.clone());
                // A standby may have fetched the copy by now.
                assert!(matches!(result, Ok(_) | Err(Failure::ObjectLost(OBJECT))), "{result:?}");
                cluster.wait_for_checkpoint();
            }
        }
    }
}

#[test]
fn copies_return_after_a_rejected_write_and_a_checkpoint() {
    let mut cluster = start_cluster_with_listed_object(1, Operation::write(OBJECT));
    for replica in cluster.get_replicas().iter() {
        restore_objects(&mut cluster, replica, &[OBJECT]);
    }
    let result = cluster.call_operation(CLIENT, Operation::read(OBJECT));
    assert!(result.is_ok(), "the returned object gives {result:?}");
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cut_power(&mut cluster);
    assert_only_lost(&mut cluster, &[]);
}
