//! Requests without effect, whose sequence numbers start feeds and bound backups.

use selex_sim::Operation;
use selex_types::{Answer, Command, IdempotencyKey, QueryResponse, RequestOptions, Sequence};

use crate::*;

fn submit_barrier(cluster: &mut Cluster, options: RequestOptions) -> selex_sim::RequestHandle {
    let request = cluster.prepare_command(CLIENT, Command::Barrier, options);
    cluster.send_request(&request, Duration::MAX)
}

fn start_cluster_with_write() -> Cluster {
    let mut cluster = start_cluster(1);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster
}

/// Asserts that `barrier` follows the first write, and that a feed from it covers the next one.
#[track_caller]
fn assert_feed_opens(cluster: &mut Cluster, barrier: selex_sim::RequestHandle) {
    let answer = cluster.wait_for_answer(barrier).get_answer().cloned();
    let after = Sequence(2);
    assert_eq!(answer, Some(Answer::Ordered { sequence: after, result: Ok("".into()) }));
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.run_for(5 * SECOND);
    let query = Query::Changes { client: CLIENT, after, is_cluster_known: true };
    let key = create_client_key(CLIENT).public_key();
    let response = cluster.query_replica(ReplicaId(0), Some(key), query);
    assert!(
        matches!(&response, QueryResponse::Changes(batch) if batch.through == after.next()),
        "{response:?}"
    );
}

#[test]
fn feed_opens_after_restarts_of_an_idle_cluster() {
    let mut cluster = start_cluster_with_write();
    for _ in 0..2 {
        cut_power(&mut cluster);
        cluster.run_for(10 * SECOND);
    }
    let barrier = submit_barrier(&mut cluster, RequestOptions::default());
    assert_feed_opens(&mut cluster, barrier);
}

#[test]
fn feed_that_opens_during_a_stop_follows_the_last_write_despite_a_clock_step() {
    for step in [Duration::ZERO, 60 * SECOND] {
        let mut cluster = start_cluster_with_write();
        let replicas = cluster.get_replicas();
        crash_replicas(&mut cluster, replicas, DataLoss::UnsyncedWrites);
        let barrier = submit_barrier(&mut cluster, RequestOptions::default());
        cluster.run_for(30 * SECOND);
        replicas.iter().for_each(|replica| cluster.set_clock_skew(replica, step));
        replicas.iter().for_each(|replica| cluster.resume_replica(replica));
        assert_feed_opens(&mut cluster, barrier);
    }
}

/// A repeat of the key would get an outdated position.
#[test]
fn barrier_with_an_idempotency_key_is_invalid() {
    let mut cluster = start_cluster(1);
    let idempotency_key = Some(IdempotencyKey::from_text("key"));
    let barrier =
        submit_barrier(&mut cluster, RequestOptions { idempotency_key, ..Default::default() });
    let answer = cluster.wait_for_answer(barrier).get_answer().cloned();
    assert!(matches!(answer, Some(Answer::Invalid(_))), "{answer:?}");
}
