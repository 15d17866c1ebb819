//! What checkpoints guarantee to be on disk, and what they discard.

use selex_sim::byzantine::{
    Behavior, FalseClaims, Rewritten, Sender, Traffic, Withhold, send_at_once,
};
use selex_sim::{Conditions, Operation, RequestHandle};
use selex_types::{
    Certificate, CheckpointVote, DiskSpace, FaultKind, PeerMessage, RequestNumber, Sequence,
    SessionId, SyncRequest, SyncResponse, WorkerId,
};

use crate::*;

fn get_certificate(cluster: &mut Cluster, replica: ReplicaId) -> Certificate {
    match query_as_administrator(cluster, replica, Query::Sync(SyncRequest::Checkpoint)) {
        QueryResponse::Sync(SyncResponse::Checkpoint { certificate, .. }) => certificate,
        response => panic!("unexpected response {response:?}"),
    }
}

/// Signs its checkpoint votes with its own key in the name of another replica.
#[derive(Debug)]
struct Impersonation(ReplicaId);

impl Behavior for Impersonation {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        if let PeerMessage::CheckpointVote(vote) = &mut message {
            *vote = sender.sign(CheckpointVote { voter: self.0, ..vote.body.clone() });
        }
        send_at_once(message)
    }
}

#[test]
fn vote_in_the_name_of_another_replica_counts_for_nothing() {
    let mut cluster = start_cluster(2);
    cluster.add_behavior(ReplicaId(0), Impersonation(ReplicaId(1)));
    cluster.crash_replica(ReplicaId(1), DataLoss::None);
    cluster.wait_for_checkpoint();
    cluster.wait_for_checkpoint();
    let voters =
        get_certificate(&mut cluster, ReplicaId(2)).votes.into_iter().map(|vote| vote.body.voter.0);
    assert!(voters.eq(2..7));
}

#[test]
fn substitute_holds_the_changes_of_a_maintainer_that_withholds_its_votes() {
    let mut cluster = start_cluster(3);
    let ranking = cluster.rank_replicas(OBJECT);
    cluster.add_behavior(ranking[0], Withhold::drop_all(Traffic::CheckpointVotes));
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.wait_for_checkpoint();
    cluster.run_for(2 * SECOND);
    assert!(cluster.get_holders(OBJECT).contains(ranking[4]));
    cluster.wait_until_demoted(ReplicaSet::single(ranking[0]));
    let demoted = cluster.get_status(ranking[1]).demoted;
    assert_eq!(demoted, [(ranking[0], FaultKind::MissingCheckpointVotes)]);
}

#[test]
fn false_claims_of_three_maintainers_leave_a_correct_holder() {
    let mut cluster = start_cluster(3);
    let (faulty_replicas, correct_replica) =
        (get_ranked(&cluster, 0..3), cluster.rank_replicas(OBJECT)[3]);
    faulty_replicas
        .iter()
        .for_each(|faulty_replica| cluster.add_behavior(faulty_replica, FalseClaims));
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.wait_for_checkpoint();
    cluster.run_for(100 * MILLISECOND);
    let certificate = get_certificate(&mut cluster, correct_replica);
    assert!(certificate.votes.iter().any(|vote| vote.body.holds_all.count_members() == 11));
    cut_power(&mut cluster);
    crash_replicas(&mut cluster, faulty_replicas, DataLoss::Wipe);
    cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
}

#[test]
fn power_loss_while_a_checkpoint_is_stable_on_only_some_replicas() {
    let mut cluster = start_cluster(3);
    cluster.wait_for_checkpoint();
    let write = |object| cluster.submit_operation(CLIENT, Operation::write(ObjectId(object)));
    let requests: Vec<RequestHandle> = (0..20).map(write).collect();
    cluster.wait_for_all_answers();
    cluster
        .set_conditions(Conditions { max_disk_delay: 100 * MILLISECOND, ..Conditions::default() });
    cluster.run_until(5 * SECOND, |cluster| {
        match cluster.sum_statuses(|status| u64::from(status.stable_sequence.0 == 20)) {
            3..=7 => Ok(()),
            count => Err(format!("the checkpoint is stable on {count} replicas")),
        }
    });
    cut_power(&mut cluster);
    for request in requests {
        let expected = cluster.get_submission(request).get_answer().cloned();
        cluster.resubmit_request(request);
        assert_eq!(cluster.wait_for_answer(request).get_answer(), expected.as_ref());
    }
    cluster.wait_until_settled();
}

/// The simulation compares each vote with the voter's synced writes, and each root with the model.
#[test]
fn power_loss_at_every_step_of_a_checkpoint_loses_nothing() {
    let mut cluster = Cluster::start(Options { checkpoint_interval_ms: 300, ..Options::new(1) });
    cluster
        .set_conditions(Conditions { max_disk_delay: 50 * MILLISECOND, ..Conditions::default() });
    for offset in (0..300).step_by(10) {
        cluster.wait_for_checkpoint();
        cluster.run_workload((100 + offset) * MILLISECOND, 100);
        cut_power(&mut cluster);
    }
    cluster.wait_until_settled();
}

#[test]
fn storage_levels_off_while_one_replica_is_silent() {
    let mut cluster = start_cluster(1);
    cluster.pause_replica(ReplicaId(3));
    for _ in 0..30 {
        cluster.run_workload(SECOND, 100);
        for replica in (0..3).map(ReplicaId) {
            assert!(cluster.get_status(replica).stored_request_count < 300);
            assert!(cluster.count_stored_versions(replica) < 3 * 50);
        }
    }
    assert!(cluster.get_stable_snapshot().position().sequence.0 > 2500);
    cluster.resume_replica(ReplicaId(3));
    cluster.wait_until_settled();
}

#[test]
fn crash_before_pruning_leaves_no_superseded_version() {
    let mut cluster = start_cluster(1);
    let maintainer = cluster.rank_replicas(OBJECT)[0];
    let initial_count = cluster.count_stored_versions(maintainer);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.wait_for_checkpoint();
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(cluster.count_stored_versions(maintainer), initial_count + 1);
    cut_power(&mut cluster);
    cluster.wait_until_settled();
}

#[test]
fn leased_versions_stay_until_the_lease_expires() {
    let mut cluster = start_cluster(1);
    let maintainer = cluster.rank_replicas(OBJECT)[0];
    let initial_count = cluster.count_stored_versions(maintainer);
    let lease = Query::LeaseObjects(cluster.get_status(maintainer).stable_height);
    let response = query_as_administrator(&mut cluster, maintainer, lease);
    assert_eq!(response, QueryResponse::LeaseObjects { is_granted: true });
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.run_for(55 * SECOND);
    assert_eq!(cluster.count_stored_versions(maintainer), initial_count + 1);
    cluster.wait_until_settled();
}

#[test]
fn slow_disks_do_not_make_every_replica_hold_every_change() {
    const WRITE_COUNT: u64 = 120;
    const NON_MAINTAINER_COUNT: u64 = 6;
    let mut cluster = start_cluster_without_hedges();
    cluster.set_conditions(Conditions { max_disk_delay: 2 * SECOND, ..Conditions::default() });
    for index in 0..WRITE_COUNT {
        cluster.submit_operation(CLIENT, Operation::write(ObjectId(index % 40)));
        cluster.run_for(250 * MILLISECOND);
    }
    let fetch_count = cluster.take_fetches().len() as u64;
    assert!(fetch_count < (NON_MAINTAINER_COUNT - 1) * WRITE_COUNT, "{fetch_count} fetches");
    let stable_count = cluster.get_status(ReplicaId(0)).counters.stable_checkpoint_count;
    assert!(stable_count >= 5, "{stable_count} stable checkpoints");
}

#[test]
fn lease_ends_when_it_keeps_versions_on_a_nearly_full_disk() {
    let mut cluster = Cluster::start(Options { max_standby_count: 0, ..Options::new(1) });
    let maintainer = cluster.rank_replicas(OBJECT)[0];
    let initial_count = cluster.count_stored_versions(maintainer);
    let request_lease = |cluster: &mut Cluster, height| {
        query_as_administrator(cluster, maintainer, Query::LeaseObjects(height))
            == QueryResponse::LeaseObjects { is_granted: true }
    };
    let height = cluster.get_status(maintainer).stable_height;
    assert!(request_lease(&mut cluster, height));
    cluster.set_disk_space(maintainer, WorkerId(0), DiskSpace::Critical);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.run_for(4 * SECOND);
    assert_eq!(cluster.count_stored_versions(maintainer), initial_count);
    assert!(!request_lease(&mut cluster, height));
    // Without writes, a lease costs no space.
    let height = cluster.get_status(maintainer).stable_height;
    for _ in 0..2 {
        assert!(request_lease(&mut cluster, height));
        cluster.run_for(4 * SECOND);
    }
}

#[test]
fn restarted_worker_prunes_without_a_new_checkpoint() {
    let mut cluster = start_cluster(1);
    let maintainer = cluster.rank_replicas(OBJECT)[0];
    let lease = Query::LeaseObjects(cluster.get_status(maintainer).stable_height);
    query_as_administrator(&mut cluster, maintainer, lease);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.run_for(4 * SECOND);
    cluster.set_history_stalled(true);
    cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
    cluster.crash_worker(maintainer, WorkerId(0));
    cluster.run_for(60 * SECOND);
    cluster.resume_replica(maintainer);
    cluster.run_for(SECOND);
    assert_eq!(cluster.list_stored_versions(maintainer, OBJECT), [Sequence(1)]);
}

/// Sends `count` writes in one session, and acknowledges none.
fn retain_replies(cluster: &mut Cluster, count: u64, max_reply_bytes: u32) {
    let mut session = None;
    for index in 0..count {
        let operation = Operation { max_reply_bytes, ..Operation::write(ObjectId(index % 40)) };
        let command = cluster.create_command(operation);
        let mut body = cluster.create_request(CLIENT, command).body;
        body.id.session = *session.get_or_insert(SessionId(body.id.session.0 - 1));
        body.id.number = RequestNumber(index);
        body.acknowledged = RequestNumber(0);
        cluster.submit_body(body);
        cluster.run_for(4 * MILLISECOND);
    }
}

#[test]
fn retained_replies_are_bounded_at_any_weight() {
    let mut cluster = Cluster::start(Options { client_weights: vec![1024; 4], ..Options::new(1) });
    retain_replies(&mut cluster, 1100, 64 << 10);
    cluster.wait_for_checkpoint();
    let tables = cluster.get_stable_snapshot().decode_client_tables().unwrap();
    let sessions = tables[CLIENT.0 as usize][&CLIENT].sessions.iter();
    let reserved_bytes: u64 = sessions.map(|(_, session)| session.reserved_bytes).sum();
    assert!((63 << 20..65 << 20).contains(&reserved_bytes), "{reserved_bytes} bytes");
}

#[test]
fn copies_of_retained_replies_count_toward_the_backlog() {
    let stalls: [fn(&mut Cluster); 2] = [
        // Snapshots are built, and get no votes.
        |cluster| cluster.set_history_stalled(true),
        // Cuts wait for an outcome.
        |cluster| {
            cluster.crash_replica(ReplicaId(3), DataLoss::None);
            cluster.lose_object(ObjectId(40));
            cluster.submit_operation(OTHER_CLIENT, Operation::read(ObjectId(40)));
        },
    ];
    for stall_checkpoints in stalls {
        let mut options = Options { object_count: 41, ..Options::new(1) };
        options.tuning.max_stored_request_bytes = 1 << 20;
        let mut cluster = Cluster::start(options);
        retain_replies(&mut cluster, 2000, 32);
        cluster.run_for(3 * SECOND);
        stall_checkpoints(&mut cluster);
        for _ in 0..6 {
            cluster.submit_operation(CLIENT, Operation::write(OBJECT));
            cluster.run_for(SECOND);
        }
        let percent = cluster.get_status(ReplicaId(0)).checkpoint_backlog_percent;
        assert!(percent > 50, "the backlog is {percent}%");
    }
}

#[test]
fn full_disks_get_no_writes_until_space_is_free() {
    let mut cluster = Cluster::start(Options { max_standby_count: 0, ..Options::new(1) });
    let set_disk_spaces = |cluster: &mut Cluster, space| {
        for replica in cluster.get_replicas().iter() {
            cluster.set_disk_space(replica, WorkerId(0), space);
        }
    };
    set_disk_spaces(&mut cluster, DiskSpace::Exhausted);
    cluster.run_for(3 * SECOND);
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.run_for(10 * SECOND);
    for replica in cluster.get_replicas().iter() {
        assert!(!cluster.list_stored_versions(replica, OBJECT).contains(&Sequence(1)));
    }
    set_disk_spaces(&mut cluster, DiskSpace::Sufficient);
    assert!(cluster.wait_for_checkpoint() < 3 * SECOND);
    cluster.wait_until_settled();
}

#[test]
fn renewed_lease_survives_a_restart() {
    let mut cluster = start_cluster(1);
    let maintainer = cluster.rank_replicas(OBJECT)[0];
    let lease = Query::LeaseObjects(cluster.get_status(maintainer).stable_height);
    query_as_administrator(&mut cluster, maintainer, lease.clone());
    cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
    cluster.run_for(4 * SECOND);
    restart_replicas(&mut cluster, ReplicaSet::single(maintainer), DataLoss::None);
    for _ in 0..15 {
        cluster.run_for(5 * SECOND);
        query_as_administrator(&mut cluster, maintainer, lease.clone());
    }
    assert_eq!(cluster.list_stored_versions(maintainer, OBJECT), [Sequence(0), Sequence(1)]);
    cluster.run_for(61 * SECOND);
    assert_eq!(cluster.list_stored_versions(maintainer, OBJECT), [Sequence(1)]);
}
