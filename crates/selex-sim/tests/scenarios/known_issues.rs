//! Open bugs. Each test asserts the correct behavior, and expects that assertion to fail.

use selex_sim::{Damage, Operation};
use selex_types::{AccessMode, Failure};

use crate::aborts::{hang_request_without, start_cluster_after_checkpoint};
use crate::stalls::expire_watchdogs;
use crate::*;

/// See journal/leads-5-new-request-after-start.md.
#[test]
#[should_panic(expected = "the intact object gives Err(ObjectLost")]
fn request_for_a_lost_object_loses_nothing_else_across_an_immediate_power_loss() {
    let (mut cluster, intact) = (start_cluster_after_checkpoint(10_000), ObjectId(8));
    cluster.lose_object(OBJECT);
    cluster.submit_operation(CLIENT, Operation::new(AccessMode::Write, [intact, OBJECT]));
    cluster.run_for(200 * MILLISECOND);
    cut_power(&mut cluster);
    cluster.wait_for_checkpoint();
    let result = cluster.call_operation(CLIENT, Operation::write(intact));
    assert!(result.is_ok(), "the intact object gives {result:?}");
}

/// See journal/K17-hang-while-a-replica-is-down.md.
#[test]
#[should_panic(expected = "the blocked request has no outcome")]
fn blocked_request_is_aborted_while_a_replica_is_down() {
    let mut cluster = start_cluster(1);
    let (absent, running) = (cluster.rank_replicas(OBJECT)[0], get_ranked(&cluster, 1..4));
    let request = hang_request_without(&mut cluster, absent);
    expire_watchdogs(&mut cluster, running);
    cluster.run_for(120 * SECOND);
    let submission = cluster.get_submission(request);
    assert!(submission.get_answer().is_some(), "the blocked request has no outcome");
    assert_eq!(*submission.get_result(), Err(Failure::Aborted));
}

/// See journal/disks-2-unreadable-copy-declared-lost.md.
#[test]
#[should_panic(expected = "no checkpoint covers the request")]
fn checkpoints_continue_while_the_last_copy_of_an_object_is_on_a_bad_sector() {
    let mut cluster = start_cluster_after_checkpoint(1000);
    cluster.lose_object(OBJECT);
    cluster.damage_object(cluster.rank_replicas(OBJECT)[0], OBJECT, Damage::BadSector);
    cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.get_status(ReplicaId(0)).applied_sequence.0, 1);
    let sequence = cluster.get_stable_snapshot().position().sequence;
    assert_eq!(sequence.0, 1, "no checkpoint covers the request");
}
