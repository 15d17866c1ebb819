//! Open bugs. Each test asserts the correct behavior, and expects that assertion to fail.

use selex_client::Health;
use selex_sim::{AgreementKind, Conditions, Damage, Operation};
use selex_types::{AccessMode, Answer, Failure};

use crate::aborts::{hang_request_without, start_cluster_after_checkpoint};
use crate::sessions::answer_delayed_first_request;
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

/// See journal/leads-11-unopened-session.md.
#[test]
#[should_panic(expected = "the outcome is unknown: Some(SessionExpired)")]
fn unopened_session_is_proven_to_have_no_effect_after_a_power_loss() {
    let answer = answer_delayed_first_request(true);
    assert!(answer == Some(Answer::SessionClosed), "the outcome is unknown: {answer:?}");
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

/// Returns how many of 2,000 calls with a timeout of 50 s get no result through a link of 1 Mbit/s.
fn count_failures_on_limited_link(batch_size: usize) -> usize {
    let mut cluster = start_cluster(1);
    cluster.set_client_link_speed(125_000);
    for _ in 0..2000 / batch_size {
        for object in (0..40).map(ObjectId).cycle().take(batch_size) {
            let request =
                cluster.prepare_operation(CLIENT, Operation::write(object), Default::default());
            cluster.send_request(&request, 50 * SECOND);
        }
        while cluster.get_submissions().iter().any(|submission| submission.result.is_none()) {
            cluster.run_for(50 * MILLISECOND);
        }
    }
    cluster.get_submissions().iter().filter_map(Submission::get_error).count()
}

/// See journal/callers-6-burst-on-the-clients-link.md.
#[test]
#[should_panic(expected = "calls of the burst got no result")]
fn burst_of_calls_succeeds_on_a_limited_client_link() {
    assert_eq!(count_failures_on_limited_link(50), 0);
    let failure_count = count_failures_on_limited_link(2000);
    assert!(failure_count == 0, "{failure_count} calls of the burst got no result");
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
