//! A liar that tells its peers different things about a request for a lost object. The oracle compares
//! the outcomes and the checkpoints, and a replica's exit fails a test.

use std::cell::{Cell, RefCell};

use rand::Rng;
use rand::seq::IndexedRandom;
use selex_sim::byzantine::{Behavior, Rewritten, Sender, send_at_once};
use selex_sim::{Ending, Operation};
use selex_types::{
    AbortVote, AccessMode, Failure, Height, LossEvidence, ObjectStatement, PeerMessage, Receipt,
    Sequence, Timestamp,
};

use crate::lost_outcomes::{OTHER_OBJECT, assert_only_lost, replace_evidence, restart_all_workers};
use crate::*;

/// No checkpoint covers the requests of the first seconds.
fn start_seeded_cluster(max_faults: usize, seed: u64) -> Cluster {
    let options = Options { seed, checkpoint_interval_ms: 10_000, ..Options::new(max_faults) };
    let mut cluster = Cluster::start(options);
    cluster.wait_for_checkpoint();
    cluster
}

/// Tells these replicas that it may have had a result, and the others that it never had one.
#[derive(Debug)]
struct EquivocalStatements(ReplicaSet);

impl Behavior for EquivocalStatements {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        recipient: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        let stated = match self.0.contains(recipient) {
            true => LossEvidence::MaybeAnswered,
            false => LossEvidence::Unanswered,
        };
        replace_evidence(sender, &mut message, stated);
        send_at_once(message)
    }
}

#[test]
fn request_for_a_lost_object_has_one_outcome_despite_equivocal_statements() {
    for seed in 1..=10 {
        let options = Options { seed, checkpoint_interval_ms: 10_000, ..Options::new(1) };
        let mut cluster = Cluster::start(options);
        cluster.wait_for_checkpoint();
        let behavior = EquivocalStatements(get_ranked(&cluster, 2..4));
        cluster.add_behavior(cluster.rank_replicas(OBJECT)[0], behavior);
        cluster.lose_object(OBJECT);
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap_err();
        cluster.wait_for_checkpoint();
    }
}

#[test]
fn write_of_an_intact_object_has_one_outcome_despite_equivocal_statements_and_a_restart() {
    for seed in 1..=10 {
        let mut cluster = start_seeded_cluster(1, seed);
        let behavior = EquivocalStatements(get_ranked(&cluster, 2..4));
        cluster.add_behavior(cluster.rank_replicas(OBJECT)[0], behavior);
        cluster.lose_object(OBJECT);
        let restarted = get_ranked(&cluster, 2..3);
        crash_replicas(&mut cluster, restarted, DataLoss::None);
        let transfer = Operation::new(AccessMode::Write, [OBJECT, OTHER_OBJECT]);
        let request = cluster.submit_operation(CLIENT, transfer);
        cluster.run_for(SECOND);
        restart_replicas(&mut cluster, restarted, DataLoss::None);
        match cluster.wait_for_answer(request).get_result().clone() {
            Err(Failure::InputLost) => assert_only_lost(&mut cluster, &[OBJECT]),
            Err(Failure::OutcomeLost) => assert_only_lost(&mut cluster, &[OBJECT, OTHER_OBJECT]),
            result => panic!("seed {seed} gives {result:?}"),
        }
    }
}

/// Tells these replicas that it may have executed every request before it lacked an input, and all
/// that it may have had a result.
#[derive(Debug)]
struct EquivocalProgress(ReplicaSet);

impl Behavior for EquivocalProgress {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        recipient: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        match &mut message {
            PeerMessage::Receipts(_) => return None,
            PeerMessage::Missing { applied_sequence, .. } if self.0.contains(recipient) => {
                *applied_sequence = Sequence(u64::MAX)
            }
            _ => replace_evidence(sender, &mut message, LossEvidence::MaybeAnswered),
        }
        send_at_once(message)
    }
}

#[test]
fn request_has_one_outcome_if_only_one_correct_replica_knows_that_the_loss_preceded_it() {
    for seed in 1..=10 {
        let mut cluster = start_seeded_cluster(1, seed);
        let behavior = EquivocalProgress(get_ranked(&cluster, 2..4));
        cluster.add_behavior(cluster.rank_replicas(OBJECT)[0], behavior);
        cluster.lose_object(OBJECT);
        for operation in [Operation::read(OBJECT), Operation::write(OBJECT)] {
            cluster.call_operation(CLIENT, operation).unwrap_err();
        }
        assert_only_lost(&mut cluster, &[OBJECT]);
    }
}

/// Denies its result. Once it has voted, it repeats its first receipt to `recipient` alone.
#[derive(Debug)]
struct LateReceipt {
    recipient: ReplicaId,
    receipt: RefCell<Option<Receipt>>,
    has_voted: Cell<bool>,
}

impl Behavior for LateReceipt {
    fn create_message(&self, _: &mut Sender) -> Option<PeerMessage> {
        Some(PeerMessage::Receipts([self.receipt.borrow().clone()?].into_iter().collect()))
    }

    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        recipient: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        match &message {
            PeerMessage::Receipts(_) if recipient != self.recipient => return None,
            PeerMessage::Receipts(batch) => {
                self.receipt
                    .borrow_mut()
                    .get_or_insert_with(|| batch.iter().flatten().next().unwrap());
                if !self.has_voted.get() {
                    return None;
                }
            }
            PeerMessage::AbortVote(_) => self.has_voted.set(true),
            _ => {}
        }
        replace_evidence(sender, &mut message, LossEvidence::Unanswered);
        send_at_once(message)
    }
}

#[test]
fn voter_certifies_no_replaced_result_with_the_late_receipt_of_a_liar() {
    for seed in 1..=10 {
        let mut cluster = start_seeded_cluster(1, seed);
        let ranking = cluster.rank_replicas(OBJECT);
        let (receipt, has_voted) = Default::default();
        cluster.add_behavior(ranking[0], LateReceipt { recipient: ranking[3], receipt, has_voted });
        let others = crate::lost_outcomes::crash_other_workers(&mut cluster);
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
        let has_executed = |&replica: &_| cluster.get_status(replica).counters.execution_count > 0;
        let executors: ReplicaSet = ranking.iter().copied().filter(has_executed).collect();
        executors.iter().for_each(|executor| cluster.allow_overruling(executor));
        // The executors keep their outcomes, but not the new version.
        cluster.lose_object(OBJECT);
        others.iter().for_each(|other| cluster.resume_replica(other));
        restart_all_workers(&mut cluster);
        cluster.run_for(5 * SECOND);
        // Only they have exited.
        cluster.wait_until_ready(cluster.get_replicas().difference(executors));
        executors.iter().for_each(|executor| cluster.resume_replica(executor));
        assert_only_lost(&mut cluster, &[OBJECT]);
        let entry = cluster.get_stable_snapshot().find_object(OBJECT).unwrap();
        assert_eq!(entry.digest, selex_types::Digest::LOST, "seed {seed}");
    }
}

/// The f replicas that keep their receipts could rebuild [`OTHER_OBJECT`], and the others cannot.
#[test]
fn cluster_continues_if_only_f_coordinators_keep_the_receipts_of_requests_that_changed_nothing() {
    for (max_faults, first_rank) in [(1, 3), (1, 2), (1, 1), (1, 0), (2, 5), (2, 0)] {
        for ending in [Ending::Error, Ending::ReplyWithoutWrites] {
            let mut cluster = start_seeded_cluster(max_faults, first_rank as u64);
            let survivors = get_ranked(&cluster, first_rank..first_rank + max_faults);
            survivors.iter().for_each(|survivor| cluster.allow_overruling(survivor));
            let transfer = Operation::new(AccessMode::Write, [OBJECT, OTHER_OBJECT]);
            for operation in [Operation { ending, ..transfer }, Operation::write(OTHER_OBJECT)] {
                let request = cluster.submit_operation(CLIENT, operation);
                cluster.wait_for_answer(request);
            }
            cluster.run_for(SECOND);
            cluster.lose_object(OBJECT);
            restart_all_workers(&mut cluster);
            let restarted = cluster.get_replicas().difference(survivors);
            restart_replicas(&mut cluster, restarted, DataLoss::None);
            cluster.run_for(15 * SECOND);
            // Only the survivors have exited. They are started once.
            cluster.wait_until_ready(restarted);
            survivors.iter().for_each(|survivor| cluster.resume_replica(survivor));
            assert_only_lost(&mut cluster, &[OBJECT, OTHER_OBJECT]);
            cluster.wait_until_ready(survivors);
        }
    }
}

#[test]
fn requests_for_a_known_loss_are_rejected_promptly_while_a_replica_is_down() {
    let mut cluster = start_seeded_cluster(1, 1);
    cluster.lose_object(OBJECT);
    cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap_err();
    cluster.run_for(SECOND);
    cluster.crash_replica(cluster.rank_replicas(OBJECT)[3], DataLoss::None);
    cluster.run_for(3 * SECOND);
    let transfer = Operation::new(AccessMode::Write, [OTHER_OBJECT, OBJECT]);
    let requests: Vec<_> =
        (0..200).map(|_| cluster.submit_operation(CLIENT, transfer.clone())).collect();
    let duration = cluster.wait_for_all_answers();
    assert!(duration < 3 * SECOND, "{duration:?}");
    for request in requests {
        assert_eq!(*cluster.get_submission(request).get_result(), Err(Failure::ObjectLost(OBJECT)));
    }
}

/// The f + 1 replicas that it returns have got their copies of the lost [`OBJECT`] back, and have
/// restarted. The others still know the loss.
fn start_cluster_with_returned_object(max_faults: usize, seed: u64) -> (Cluster, ReplicaSet) {
    let mut cluster = start_seeded_cluster(max_faults, seed);
    let restored = get_ranked(&cluster, 0..max_faults + 1);
    restored.iter().for_each(|replica| cluster.back_up(replica));
    cluster.lose_object(OBJECT);
    cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap_err();
    cluster.wait_for_checkpoint();
    for replica in restored.iter() {
        cluster.restore_object(replica, OBJECT);
        restart_replicas(&mut cluster, ReplicaSet::single(replica), DataLoss::None);
        cluster.wait_until_ready(ReplicaSet::single(replica));
    }
    cluster.run_for(SECOND);
    (cluster, restored)
}

/// The `restored` replicas execute the write only after the others have voted.
fn assert_delayed_write_succeeds(cluster: &mut Cluster, restored: ReplicaSet) {
    restored
        .iter()
        .for_each(|replica| cluster.crash_worker(replica, cluster.get_workers(replica)[0]));
    let request = cluster.submit_operation(CLIENT, Operation::write(OBJECT));
    cluster.run_for(SECOND / 2);
    restored.iter().for_each(|replica| cluster.resume_replica(replica));
    let result = cluster.wait_for_answer(request).get_result();
    assert!(result.is_ok(), "the returned object gives {result:?}");
}

#[test]
fn replicas_that_know_a_loss_reject_no_write_that_others_execute_with_returned_copies() {
    for (max_faults, seed) in [1, 2].into_iter().cycle().zip(1..=8) {
        let (mut cluster, restored) = start_cluster_with_returned_object(max_faults, seed);
        if seed <= 4 {
            assert_delayed_write_succeeds(&mut cluster, restored);
        } else {
            cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
        }
        cluster.run_for(7 * SECOND);
        cluster.wait_until_ready(cluster.get_replicas());
        assert_eq!(cluster.sum_statuses(|status| status.lost_object_count), 0);
        cut_power(&mut cluster);
        assert_only_lost(&mut cluster, &[]);
    }
}

#[test]
fn accepted_write_of_a_returned_object_is_not_rejected_after_a_second_loss() {
    for (max_faults, lost) in [(1, OTHER_OBJECT), (1, OBJECT), (2, OTHER_OBJECT)] {
        let mut cluster = start_seeded_cluster(max_faults, 1);
        let replicas = cluster.get_replicas();
        replicas.iter().for_each(|replica| cluster.back_up(replica));
        cluster.lose_object(OBJECT);
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap_err();
        cluster.run_for(SECOND);
        replicas.iter().for_each(|replica| cluster.restore_object(replica, OBJECT));
        cut_power(&mut cluster);
        cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap();
        cluster.wait_for_checkpoint();
        let transfer = Operation::new(AccessMode::Write, [OBJECT, OTHER_OBJECT]);
        cluster.call_operation(CLIENT, transfer).unwrap();
        cluster.lose_object(lost);
        cut_power(&mut cluster);
        assert_only_lost(&mut cluster, &[OBJECT, OTHER_OBJECT]);
    }
}

#[test]
fn read_of_a_lost_object_is_rejected_while_a_replica_is_down_and_another_has_restarted() {
    let mut cluster = start_seeded_cluster(1, 1);
    cluster.lose_object(OBJECT);
    cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap_err();
    cluster.wait_for_checkpoint();
    let restarted = get_ranked(&cluster, 3..4);
    restart_replicas(&mut cluster, restarted, DataLoss::None);
    cluster.wait_until_ready(restarted);
    cluster.run_for(5 * SECOND);
    cluster.crash_replica(cluster.rank_replicas(OBJECT)[0], DataLoss::None);
    let result = cluster.call_operation(CLIENT, Operation::read(OBJECT));
    assert_eq!(result, Err(Failure::ObjectLost(OBJECT)));
    cluster.wait_for_checkpoint();
}

/// No replica that knew the loss is left, and no search gets the answers of all.
#[test]
fn requests_for_a_lost_object_are_rejected_after_a_power_loss_while_f_replicas_stay_down() {
    for (max_faults, first_rank) in [(1, 0), (1, 2), (1, 3), (2, 0), (2, 2), (2, 5)] {
        let mut cluster = start_seeded_cluster(max_faults, first_rank as u64);
        cluster.lose_object(OBJECT);
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap_err();
        cluster.wait_for_checkpoint();
        let stopped = get_ranked(&cluster, first_rank..first_rank + max_faults);
        crash_replicas(&mut cluster, stopped, DataLoss::None);
        // The second power loss precedes the checkpoint with the first rejections.
        for _ in 0..2 {
            let running = cluster.get_replicas().difference(stopped);
            restart_replicas(&mut cluster, running, DataLoss::UnsyncedWrites);
            let transfer = Operation::new(AccessMode::Write, [OTHER_OBJECT, OBJECT]);
            for operation in [transfer.clone(), Operation::read(OBJECT), transfer] {
                let result = cluster.call_operation(CLIENT, operation);
                assert_eq!(result, Err(Failure::ObjectLost(OBJECT)));
            }
        }
        cluster.call_operation(CLIENT, Operation::write(OTHER_OBJECT)).unwrap();
        cluster.wait_for_checkpoint();
        restart_replicas(&mut cluster, stopped, DataLoss::None);
        assert_only_lost(&mut cluster, &[OBJECT]);
    }
}

/// To the other replicas, this looks like a read of a lost object while one replica is down. A result
/// of that replica and the reply of one liar would convince a client.
#[test]
fn replica_that_alone_has_a_returned_copy_executes_no_request_with_it() {
    for seed in 1..=5 {
        let mut cluster = start_seeded_cluster(1, seed);
        let restored = cluster.rank_replicas(OBJECT)[0];
        cluster.back_up(restored);
        cluster.lose_object(OBJECT);
        cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap_err();
        cluster.wait_for_checkpoint();
        cluster.restore_object(restored, OBJECT);
        restart_replicas(&mut cluster, ReplicaSet::single(restored), DataLoss::None);
        cluster.wait_until_ready(ReplicaSet::single(restored));
        cluster.run_for(SECOND);
        let result = cluster.call_operation(CLIENT, Operation::write(OBJECT));
        assert_eq!(result, Err(Failure::ObjectLost(OBJECT)));
        cluster.wait_for_checkpoint();
    }
}

#[test]
fn one_returned_copy_suffices_once_the_other_maintainers_have_restarted() {
    for (max_faults, rank) in [(1, 0), (1, 1), (1, 2), (2, 0), (2, 3)] {
        let mut cluster = start_seeded_cluster(max_faults, rank as u64);
        let restored = cluster.rank_replicas(OBJECT)[rank];
        cluster.back_up(restored);
        cluster.lose_object(OBJECT);
        cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap_err();
        cluster.wait_for_checkpoint();
        cluster.restore_object(restored, OBJECT);
        cut_power(&mut cluster);
        cluster.call_operation(CLIENT, Operation::write(OBJECT)).unwrap();
        assert_only_lost(&mut cluster, &[]);
    }
}

#[test]
fn maintainer_that_knows_a_loss_stores_the_object_again_after_its_return() {
    let mut cluster = start_seeded_cluster(1, 1);
    let (maintainer, restored) = (cluster.rank_replicas(OBJECT)[0], get_ranked(&cluster, 1..3));
    restored.iter().for_each(|replica| cluster.back_up(replica));
    cluster.lose_object(OBJECT);
    cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap_err();
    cluster.wait_for_checkpoint();
    restored.iter().for_each(|replica| cluster.restore_object(replica, OBJECT));
    restart_replicas(&mut cluster, restored, DataLoss::None);
    cluster.wait_for_checkpoint();
    cluster.wait_for_checkpoint();
    assert!(cluster.find_storing_worker(maintainer, OBJECT).is_some());
    assert_only_lost(&mut cluster, &[]);
}

/// Without the copy, the failure names [`OBJECT`]. With it, it would name [`OTHER_OBJECT`].
#[test]
fn rejections_have_one_outcome_while_one_of_two_lost_inputs_returns() {
    for seed in 1..=5 {
        let mut cluster = start_seeded_cluster(1, seed);
        let restored = cluster.get_maintainers(OBJECT);
        restored.iter().for_each(|replica| cluster.back_up(replica));
        for object in [OBJECT, OTHER_OBJECT] {
            cluster.lose_object(object);
            cluster.call_operation(CLIENT, Operation::read(object)).unwrap_err();
        }
        cluster.wait_for_checkpoint();
        for replica in restored.iter() {
            cluster.restore_object(replica, OBJECT);
            restart_replicas(&mut cluster, ReplicaSet::single(replica), DataLoss::None);
            for _ in 0..200 {
                cluster.submit_operation(
                    CLIENT,
                    Operation::new(AccessMode::Read, [OBJECT, OTHER_OBJECT]),
                );
                cluster.run_for(SECOND / 50);
            }
        }
        cluster.wait_for_all_answers();
        assert_only_lost(&mut cluster, &[OTHER_OBJECT]);
    }
}

/// Votes that [`OBJECT`] has returned and that [`OTHER_OBJECT`] is lost, and states that it has a
/// receipt of each request with a lost input.
#[derive(Debug)]
struct FalseObjectVotes {
    listing: Height,
}

impl Behavior for FalseObjectVotes {
    fn create_message(&self, sender: &mut Sender) -> Option<PeerMessage> {
        let object_statements =
            [ObjectStatement::Returned(OBJECT, self.listing), ObjectStatement::Lost(OTHER_OBJECT)]
                .repeat(7);
        let vote = AbortVote::new(sender.replica, Vec::new(), Timestamp(u64::MAX));
        (sender.random.random_ratio(1, 10))
            .then(|| PeerMessage::AbortVote(sender.sign(AbortVote { object_statements, ..vote })))
    }

    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        replace_evidence(sender, &mut message, LossEvidence::ReceiptSeen);
        send_at_once(message)
    }
}

#[test]
fn liars_neither_order_a_loss_nor_remove_one() {
    for max_faults in [1, 2] {
        let mut cluster = start_seeded_cluster(max_faults, 1);
        cluster.lose_object(OBJECT);
        cluster.call_operation(CLIENT, Operation::read(OBJECT)).unwrap_err();
        cluster.wait_for_checkpoint();
        let expected = cluster.get_stable_snapshot().control().ordered_losses.clone();
        let listing = expected.find_listing_height(OBJECT).unwrap();
        for liar in get_ranked(&cluster, 0..max_faults).iter() {
            cluster.add_behavior(liar, FalseObjectVotes { listing });
        }
        cluster.run_for(3 * SECOND);
        let transfer = Operation::new(AccessMode::Write, [OTHER_OBJECT, OBJECT]);
        assert_eq!(cluster.call_operation(CLIENT, transfer), Err(Failure::ObjectLost(OBJECT)));
        assert_only_lost(&mut cluster, &[OBJECT]);
        assert_eq!(cluster.get_stable_snapshot().control().ordered_losses, expected);
    }
}

/// Denies its result in its votes.
#[derive(Debug)]
struct DeniedResult;

impl Behavior for DeniedResult {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        replace_evidence(sender, &mut message, LossEvidence::Unanswered);
        send_at_once(message)
    }
}

#[test]
fn accepted_write_of_a_returned_object_is_not_rejected_if_an_executor_denies_its_result() {
    let (mut cluster, restored) = start_cluster_with_returned_object(1, 1);
    cluster.add_behavior(cluster.rank_replicas(OBJECT)[0], DeniedResult);
    assert_delayed_write_succeeds(&mut cluster, restored);
    cluster.wait_for_checkpoint();
}

/// Gives each message a random evidence or progress.
#[derive(Debug)]
struct RandomStatements;

impl Behavior for RandomStatements {
    fn rewrite_peer_message(
        &self,
        sender: &mut Sender,
        _: ReplicaId,
        mut message: PeerMessage,
    ) -> Rewritten<PeerMessage> {
        use LossEvidence::*;
        if let PeerMessage::Missing { applied_sequence, .. } = &mut message {
            applied_sequence.0 += sender.random.random_range(0..2) * 1000;
        }
        let all = [Unexecuted, Unanswered, MaybeAnswered, ReceiptSeen, Answered];
        let stated = *all.choose(sender.random).unwrap();
        replace_evidence(sender, &mut message, stated);
        send_at_once(message)
    }
}

#[test]
fn replicas_agree_under_load_despite_random_statements_and_restarts() {
    for seed in 0..6 {
        let max_faults = 1 + seed as usize % 2;
        let mut cluster = start_seeded_cluster(max_faults, seed);
        for liar in get_ranked(&cluster, 0..max_faults).iter() {
            cluster.add_behavior(liar, RandomStatements);
        }
        cluster.run_workload(SECOND, 30);
        cluster.wait_for_all_answers();
        cluster.run_for(SECOND);
        cluster.lose_object(OBJECT);
        for _ in 0..2 {
            let replicas = match seed % 3 {
                0 => cluster.get_replicas(),
                1 => cluster.get_maintainers(OBJECT),
                _ => get_ranked(&cluster, 3..4),
            };
            restart_replicas(&mut cluster, replicas, DataLoss::UnsyncedWrites);
            cluster.run_workload(4 * SECOND, 30);
        }
        cluster.wait_for_all_answers();
        cluster.wait_for_checkpoint();
    }
}

#[test]
fn continuous_writes_of_a_lost_object_are_rejected_after_a_replica_stops() {
    let mut cluster = start_seeded_cluster(1, 1);
    cluster.lose_object(OBJECT);
    for index in 0..400 {
        if index == 350 {
            cluster.crash_replica(cluster.rank_replicas(OBJECT)[3], DataLoss::None);
        }
        cluster.submit_operation(CLIENT, Operation::write(OBJECT));
        cluster.run_for(SECOND / 50);
    }
    cluster.wait_for_all_answers();
}

#[test]
fn rejections_from_before_a_listing_stop_no_checkpoint_after_a_power_loss_without_one_replica() {
    for (seed, mode) in (1..=6).zip([AccessMode::Read, AccessMode::Write].into_iter().cycle()) {
        let mut cluster = start_seeded_cluster(1, seed);
        cluster.lose_object(OBJECT);
        for _ in 0..3 {
            cluster.submit_operation(CLIENT, Operation::new(mode, [OTHER_OBJECT, OBJECT]));
        }
        cluster.wait_for_all_answers();
        cluster.run_for(SECOND);
        cut_power(&mut cluster);
        let stopped = ReplicaId(seed as u8 % 3 + 1);
        cluster.crash_replica(stopped, DataLoss::None);
        assert_only_lost(&mut cluster, &[OBJECT]);
    }
}
