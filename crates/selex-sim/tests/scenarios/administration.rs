//! Changes to the registry and the membership, and administrators' queries.

mod archivers;
mod datasets;
mod keys;
mod revisions;

use selex_faults::Faults;
use selex_sim::byzantine::{Behavior, Rewritten, Sender, send_at_once};
use selex_sim::{Operation, create_profile};
use selex_types::{
    AdminCommand, Failure, FaultKind, PeerMessage, Refusal, RequestResult, Revision, SecretKey,
    Sequence,
};

use crate::*;

pub fn run_command(
    cluster: &mut Cluster,
    caller: ClientId,
    command: AdminCommand,
) -> RequestResult {
    let request = cluster.submit_admin(caller, command);
    cluster.wait_for_answer(request).get_result().clone()
}

#[track_caller]
fn assert_unauthorized(cluster: &mut Cluster, client: ClientId) {
    let request = cluster.submit_operation(client, Operation::write(OBJECT));
    cluster.run_for(50 * MILLISECOND);
    cluster.abandon_request(request);
    let submission = cluster.get_submission(request);
    assert_eq!(submission.get_answer(), None);
    let refusals =
        submission.refusals.iter().filter(|(_, reason)| *reason == Refusal::Unauthorized);
    assert_eq!(refusals.map(|(replica, _)| *replica).collect::<ReplicaSet>(), ReplicaSet::all(4));
}

#[test]
fn client_is_added_revoked_and_given_a_new_key() {
    let mut cluster = start_cluster(1);
    let (client, new_key) = (ClientId(300), SecretKey::from_seed([9; 32]));
    assert_unauthorized(&mut cluster, client);
    let profile = create_profile(client);
    run_command(&mut cluster, ADMINISTRATOR, AdminCommand::AddClient { client, profile }).unwrap();
    cluster.call_operation(client, Operation::write(OBJECT)).unwrap();
    run_command(&mut cluster, ADMINISTRATOR, AdminCommand::RevokeClient { client }).unwrap();
    assert_unauthorized(&mut cluster, client);
    let key = new_key.public_key();
    run_command(&mut cluster, ADMINISTRATOR, AdminCommand::RekeyClient { client, key })
        .unwrap_err();
    run_command(&mut cluster, ADMINISTRATOR, AdminCommand::ReinstateClient { client, key })
        .unwrap();
    cluster.wait_for_checkpoint();
    cut_power(&mut cluster);
    cluster.wait_until_ready(cluster.get_replicas());
    assert_unauthorized(&mut cluster, client);
    cluster.open_session(client, new_key);
    cluster.call_operation(client, Operation::write(OBJECT)).unwrap();
}

#[test]
fn commands_and_queries_need_an_administrator() {
    let mut cluster = start_cluster(1);
    let result =
        run_command(&mut cluster, CLIENT, AdminCommand::RevokeClient { client: OTHER_CLIENT });
    assert!(matches!(result, Err(Failure::Admin(_))));
    cluster.call_operation(OTHER_CLIENT, Operation::read(OBJECT)).unwrap();
    for key in [None, Some(create_client_key(CLIENT).public_key())] {
        let response =
            cluster.query_replica(ReplicaId(0), key, Query::History { first: Sequence(1) });
        assert_eq!(response, QueryResponse::Unauthorized);
    }
}

#[test]
fn lying_replica_is_replaced_under_load() {
    let mut cluster = start_cluster(1);
    cluster.add_behavior(ReplicaId(2), Faults { wrong_result: true, ..Faults::default() });
    cluster.replace_replica(ReplicaId(2));
    assert!(measure_max_latency(&mut cluster, 3 * SECOND) < SECOND);
    cluster.finish_replacement();
    assert!(measure_max_latency(&mut cluster, 3 * SECOND) < SECOND);
    cluster.wait_until_settled();
    assert_eq!(cluster.sum_statuses(|status| status.epoch), 4);
    cluster.crash_replica(ReplicaId(0), DataLoss::Wipe);
    assert!(measure_max_latency(&mut cluster, SECOND) < SECOND);
}

#[test]
fn proof_against_a_replaced_key_does_not_keep_its_successor_demoted() {
    let mut cluster = start_cluster(1);
    let (observer, replaced) = (ReplicaId(0), ReplicaId(2));
    cluster.add_behavior(replaced, Faults { wrong_result: true, ..Faults::default() });
    cluster.run_workload(5 * SECOND, 20);
    assert_eq!(cluster.get_status(observer).demoted, [(replaced, FaultKind::WrongOutcome)]);
    cluster.replace_replica(replaced);
    while cluster.get_status(observer).epoch == 0 {
        cluster.run_workload(SECOND / 10, 100);
    }
    cluster.finish_replacement();
    cluster.run_workload(5 * SECOND, 20);
    let status = cluster.get_status(observer);
    assert_eq!(status.demoted, [], "{:?}", status.progress.demotion_events);
}

#[test]
fn certificate_with_the_vote_of_a_replaced_key_is_adopted() {
    let mut cluster = start_cluster(1);
    let (paused, replaced) = (ReplicaId(0), ReplicaId(3));
    cluster.pause_replica(paused);
    cluster.run_workload(12 * SECOND, 20);
    cluster.replace_replica(replaced);
    cluster.finish_replacement();
    // Without the paused replica or the new member, no block follows the replaced member's last vote.
    cluster.crash_replica(replaced, DataLoss::None);
    cluster.resume_replica(paused);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.wait_for_checkpoint();
    assert!(cluster.get_status(paused).counters.state_sync_count > 0);
}

#[test]
fn restarted_replica_does_not_refuse_a_key_that_it_has_yet_to_register_again() {
    let mut cluster = start_cluster(1);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.wait_for_checkpoint();
    let key = create_client_key(ClientId(77)).public_key();
    let command = AdminCommand::RekeyClient { client: CLIENT, key };
    run_command(&mut cluster, ADMINISTRATOR, command).unwrap();
    cut_power(&mut cluster);
    for _ in 0..2000 {
        let query =
            Query::Changes { client: CLIENT, after: Sequence(u64::MAX), is_cluster_known: true };
        let response = cluster.query_replica(ReplicaId(0), Some(key), query);
        assert_ne!(response, QueryResponse::Unauthorized);
        assert_ne!(response, QueryResponse::ChangesDiscarded);
        cluster.run_for(MILLISECOND);
    }
}

/// Claims that a revision is in force which this build lacks.
#[derive(Debug)]
struct LaterRevision;

impl Behavior for LaterRevision {
    fn rewrite_peer_message(
        &self,
        _: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        if let PeerMessage::Heartbeat(heartbeat) = &mut message {
            heartbeat.revision = Revision::NEWEST as u8 + 1;
        }
        send_at_once(message)
    }
}

fn run_with_later_revision(replica_count: u8) {
    let mut cluster = start_cluster(1);
    (0..replica_count).for_each(|replica| cluster.add_behavior(ReplicaId(replica), LaterRevision));
    cluster.run_for(SECOND);
    assert!(cluster.call_operation(CLIENT, Operation::write(OBJECT)).is_ok());
}

#[test]
fn false_revision_of_f_replicas_stops_no_other() {
    run_with_later_revision(1);
}

#[test]
#[should_panic(expected = "is in force, and this build of selex implements only")]
fn replica_stops_if_more_than_f_peers_have_a_later_revision() {
    run_with_later_revision(2);
}

#[test]
fn revision_that_the_replicas_lack_is_never_ordered() {
    let mut cluster = start_cluster(1);
    let command = AdminCommand::SetRevision { revision: Revision::NEWEST as u8 + 1 };
    assert!(run_command(&mut cluster, CLIENT, command.clone()).is_err());
    let request = cluster.submit_admin(ADMINISTRATOR, command);
    cluster.run_for(2 * SECOND);
    assert!(cluster.get_submission(request).get_answer().is_none());
    assert!(cluster.call_operation(CLIENT, Operation::write(OBJECT)).is_ok());
}
