//! Open bugs. Each test asserts the correct behavior, and expects that assertion to fail.

use selex_client::Health;
use selex_sim::{AgreementKind, Conditions, Damage, Operation};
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

/// See journal/ordering-7-slow-log.md.
#[test]
#[should_panic(expected = "every call succeeded, but the status was Some(Outage(")]
fn slow_cluster_that_answers_every_call_reports_no_outage() {
    let mut cluster =
        Cluster::start(Options { agreement: AgreementKind::Simplex, ..Options::new(1) });
    cluster.wait_until_healthy();
    cluster.set_conditions(Conditions { max_disk_delay: SECOND, ..Conditions::default() });
    // The view timeout adapts.
    cluster.run_for(30 * SECOND);
    let mut outage = None;
    for _ in 0..120 {
        cluster.submit_operation(CLIENT, Operation::write(OBJECT));
        cluster.run_for(250 * MILLISECOND);
        let health = cluster.get_cluster_status().health;
        outage = outage.or(matches!(health, Health::Outage(_)).then_some(health));
    }
    cluster.wait_for_all_answers();
    assert!(cluster.get_submissions().iter().all(|submission| submission.get_result().is_ok()));
    assert!(outage.is_none(), "every call succeeded, but the status was {outage:?}");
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

/// Returns whether a wiped replica is ready after 120 s, if its links share `bytes_per_second`.
fn is_ready_behind_limited_link(bytes_per_second: u64) -> bool {
    let options = Options { agreement: AgreementKind::Simplex, ..Options::new(1) };
    let (mut cluster, replica) = (Cluster::start(options), ReplicaId(1));
    cluster.wait_until_healthy();
    cluster.crash_replica(replica, DataLoss::Wipe);
    cluster.run_for(15 * SECOND);
    cluster.set_link_speed(replica, bytes_per_second);
    cluster.resume_replica(replica);
    cluster.run_for(120 * SECOND);
    cluster.get_status(replica).is_ready
}

/// See journal/K23-start-behind-a-slow-link.md.
#[test]
#[should_panic(expected = "the replica is not ready at 32 KB/s")]
fn wiped_replica_becomes_ready_behind_a_very_slow_link() {
    assert!(is_ready_behind_limited_link(128_000));
    assert!(is_ready_behind_limited_link(32_000), "the replica is not ready at 32 KB/s");
}
