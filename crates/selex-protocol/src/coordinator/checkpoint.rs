//! Builds checkpoints, votes on them, and makes them stable.
//!
//! cut ─all outcomes believed─► built ─changes on disk─► voted ─certificate─► saved ─► stable

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use selex_types::{
    BucketSet, Certificate, CheckpointVote, Height, PeerMessage, ReplicaId, Signed, Snapshot,
    StableCheckpoint, get_encoded_length,
};

use super::job::{Adoption, Changes, Interval, Output};
use super::peers::SIGNATURE_COST_BYTES;
use super::prefetching::{GROUP_LENGTH, prefetch_history};
use super::round::{Round, RoundId, Votes};
use super::state::Cut;
use super::{Action, Coordinator, Job, JobOutput};

/// A later checkpoint covers an earlier one, so the oldest are given up beyond this count.
const MAX_ROUND_COUNT: usize = 6;
/// A vote goes out with the buckets held so far once it has waited this long for the rest.
const PARTIAL_VOTE_DELAY: Duration = Duration::from_millis(250);
/// The most that this replica's own writes postpone substitution.
const MAX_WRITE_TIME: Duration = Duration::from_secs(4);

/// A checkpoint on its way to disk.
pub(super) enum Save {
    Own(StableCheckpoint, Arc<Changes>),
    Adopted(Adoption),
}

pub(super) struct Checkpoints {
    pub stable: StableCheckpoint,
    /// The last snapshot built or adopted.
    pub latest: Arc<Snapshot>,
    pub cuts: VecDeque<Cut>,
    /// The consecutive believed requests after `latest`, or after the snapshot being built.
    interval: Interval,
    is_building: bool,
    /// In order of height. The first stays after it is stable, to collect late votes.
    pub rounds: VecDeque<Round>,
    round_count: u64,
    pub votes: Votes,
    pub saving: Option<Save>,
}

impl Checkpoints {
    pub fn new(stable: StableCheckpoint) -> Self {
        Self {
            latest: stable.snapshot.clone(),
            cuts: VecDeque::new(),
            interval: Interval::new(stable.snapshot.position().sequence.next()),
            is_building: false,
            rounds: VecDeque::new(),
            round_count: 0,
            votes: Votes::new(stable.snapshot.control().standings.len()),
            saving: None,
            stable,
        }
    }

    /// Drops all progress, and continues from `stable`.
    pub fn reset(&mut self, stable: StableCheckpoint) {
        let previous = std::mem::replace(self, Self::new(stable));
        (self.votes, self.round_count) = (previous.votes, previous.round_count);
    }

    pub fn get_stable_height(&self) -> Height {
        self.stable.certificate.height
    }

    pub fn forget_voter(&mut self, voter: ReplicaId) {
        self.votes.forget_voter(voter);
    }

    pub fn find_round(&self, certificate: &Certificate) -> Option<usize> {
        self.rounds.iter().position(|round| round.vote.root == certificate.root)
    }
}

impl Coordinator {
    pub(super) fn advance_checkpoints(&mut self) {
        self.build_next_snapshot();
        self.free_discarded_chunks();
        for index in 0..self.checkpoints.rounds.len() {
            self.send_vote_if_due(index);
        }
        for round in self.checkpoints.rounds.iter_mut().filter(|round| round.open_job_count > 0) {
            round.written_at = self.clock.min(round.built_at + MAX_WRITE_TIME);
        }
        if !self.should_postpone_substitution() {
            self.substitute_if_overdue();
        }
        self.save_next_checkpoint();
    }

    /// While this replica is still writing, its peers probably are too, and substitutes would only
    /// add writes to the disks. Returns whether that is a reason to wait.
    fn should_postpone_substitution(&self) -> bool {
        let stable_height = self.checkpoints.get_stable_height();
        let rounds = &self.checkpoints.rounds;
        let oldest = rounds.iter().find(|round| round.height() > stable_height);
        if rounds.len() == MAX_ROUND_COUNT
            || oldest.is_none_or(|round| self.clock > round.built_at + MAX_WRITE_TIME)
        {
            return false;
        }
        rounds.iter().any(|round| round.open_job_count > 0)
    }

    fn substitute_if_overdue(&mut self) {
        // Substitutes for the newest overdue checkpoint also cover the changes of older ones.
        let stable_height = self.checkpoints.get_stable_height();
        let is_overdue = |round: &Round| self.clock > round.get_substitution_time(1);
        if let Some(index) = self.checkpoints.rounds.iter().rposition(is_overdue) {
            let round = &mut self.checkpoints.rounds[index];
            let due_at = round.get_substitution_time(round.substitution_count + 1);
            if round.height() > stable_height && round.certificate.is_none() && self.clock > due_at
            {
                round.substitution_count += 1;
                self.substitute_holders(index);
            }
        }
    }

    pub(super) fn handle_job_output(&mut self, output: JobOutput) {
        match output.0 {
            Output::Built { previous, snapshot, changes, segment } => {
                // An adoption in the meantime makes the output obsolete.
                if Arc::ptr_eq(&previous, &self.checkpoints.latest) {
                    self.retention.history.push(snapshot.position().time, segment);
                    self.begin_round(snapshot, changes);
                    self.advance_checkpoints();
                }
            }
            Output::Assembled(Ok(adoption)) => {
                self.sync.finish_assembly(adoption);
                self.save_next_checkpoint();
            }
            Output::Assembled(Err(reason)) => {
                self.outbox
                    .push(Action::Halt(format!("cannot adopt the peers' checkpoint: {reason}")));
            }
            Output::Dropped => {}
        }
    }

    pub(super) fn handle_checkpoint_vote(
        &mut self,
        sender: ReplicaId,
        vote: Signed<CheckpointVote>,
    ) {
        let max_bytes = 256 + usize::from(self.config.parameters.bucket_count) / 4;
        let key = self.config.membership.members[sender.index()].key;
        if vote.body.voter == sender
            && vote.body.height >= self.checkpoints.get_stable_height()
            && get_encoded_length(&vote) <= max_bytes
            && self.peers.charge_budget(sender, SIGNATURE_COST_BYTES)
            && vote.is_signed_by(self.config.cluster, key)
        {
            self.count_vote(vote);
        }
    }

    pub(super) fn send_vote_if_due(&mut self, index: usize) {
        let round = &mut self.checkpoints.rounds[index];
        let is_due = round.open_job_count == 0 || self.clock > round.voted_at + PARTIAL_VOTE_DELAY;
        if round.has_unsent_claims && is_due {
            (round.has_unsent_claims, round.voted_at) = (false, self.clock);
            let vote = self.config.key.sign(self.config.cluster, round.vote.clone());
            self.outbox.broadcast(PeerMessage::CheckpointVote(vote.clone()), false);
            self.count_vote(vote);
        }
    }

    /// Saves the newest certified checkpoint, unless another save is running.
    pub(super) fn save_next_checkpoint(&mut self) {
        if self.checkpoints.saving.is_some() {
            return;
        }
        let stable_height = self.checkpoints.get_stable_height();
        let own = self.checkpoints.rounds.iter().rev().find_map(|round| {
            let certificate =
                round.certificate.as_ref().filter(|_| round.height() > stable_height)?;
            let (snapshot, certificate) = (round.snapshot.clone(), Arc::new(certificate.clone()));
            Some((StableCheckpoint { snapshot, certificate }, round.changes.clone()))
        });
        let own_height = own.as_ref().map_or(stable_height, |(own, _)| own.certificate.height);
        let adoption = self.sync.take_adoption();
        let adoption =
            adoption.filter(|adoption| adoption.checkpoint.certificate.height > own_height);
        let (checkpoint, save) = match (adoption, own) {
            (Some(adoption), _) => (adoption.checkpoint.clone(), Save::Adopted(adoption)),
            (None, Some((checkpoint, changes))) => {
                (checkpoint.clone(), Save::Own(checkpoint, changes))
            }
            (None, None) => return,
        };
        self.outbox.push(Action::SaveCheckpoint(checkpoint));
        self.checkpoints.saving = Some(save);
    }

    pub(super) fn handle_checkpoint_saved(&mut self) {
        match self.checkpoints.saving.take() {
            Some(Save::Own(checkpoint, changes)) => self.stabilize_checkpoint(checkpoint, changes),
            Some(Save::Adopted(adoption)) => self.adopt_checkpoint(adoption),
            None => {}
        }
        self.save_next_checkpoint();
    }

    /// Discards what a checkpoint that this replica built and saved makes unnecessary.
    fn stabilize_checkpoint(&mut self, checkpoint: StableCheckpoint, changes: Arc<Changes>) {
        let position = checkpoint.snapshot.position();
        let previous = std::mem::replace(&mut self.checkpoints.stable, checkpoint);
        let is_superseded = |round: &mut Round| round.height() < position.height;
        while let Some(round) = self.checkpoints.rounds.pop_front_if(is_superseded) {
            if round.height() == previous.certificate.height {
                self.review_holders(&round);
            }
        }
        // Later tasks must not wait for an execution that the workers are about to drop.
        let covered = self.log.iter().take_while(|stored| stored.sequence <= position.sequence);
        let running: Vec<_> =
            covered.filter(|stored| stored.is_running()).map(|stored| stored.sequence).collect();
        running.into_iter().for_each(|sequence| self.cancel_execution(sequence));
        self.retention.discarded_chunks.extend(self.log.discard_through(position.sequence));
        self.state.advance_base(self.checkpoints.stable.snapshot.clone());
        self.blocks.retain(|block| block.height > position.height);
        self.counters.stable_checkpoint_count += 1;
        self.handle_new_stable_checkpoint(previous, changes);
    }

    /// Collects believed outcomes, and starts a build once they reach the next cut.
    fn build_next_snapshot(&mut self) {
        let checkpoints = &mut self.checkpoints;
        let last =
            checkpoints.cuts.front().map_or(self.state.position, |cut| cut.position).sequence;
        while checkpoints.interval.get_next_sequence() <= last {
            let stored = &self.log[checkpoints.interval.get_next_sequence()];
            let Some(outcome) = stored.tally.get_believed() else { return };
            if stored.sequence.0.is_multiple_of(GROUP_LENGTH as u64) {
                prefetch_history(&self.log, stored.sequence.next());
            }
            checkpoints.interval.push(stored, outcome);
        }
        if !checkpoints.is_building
            && let Some(cut) = checkpoints.cuts.pop_front()
        {
            checkpoints.is_building = true;
            let (previous, interval) =
                (checkpoints.latest.clone(), checkpoints.interval.take_contents());
            let job =
                Job::build_snapshot(previous, cut, interval, self.state.base.position().sequence);
            self.outbox.push(Action::RunJob(job));
        }
    }

    fn begin_round(&mut self, snapshot: Arc<Snapshot>, changes: Arc<Changes>) {
        let checkpoints = &mut self.checkpoints;
        checkpoints.is_building = false;
        checkpoints.latest = snapshot.clone();
        checkpoints.round_count += 1;
        if checkpoints.rounds.len() == MAX_ROUND_COUNT {
            checkpoints.rounds.pop_front();
        }
        checkpoints.rounds.push_back(Round {
            id: RoundId(checkpoints.round_count),
            vote: CheckpointVote {
                voter: self.config.replica,
                height: snapshot.position().height,
                root: snapshot.root(),
                holds_changes: BucketSet::default(),
                holds_all: BucketSet::default(),
            },
            snapshot,
            changes,
            built_at: self.clock,
            written_at: self.clock,
            requested: BucketSet::default(),
            open_job_count: 0,
            has_unsent_claims: true,
            voted_at: self.clock,
            substitution_count: 0,
            certificate: None,
        });
        let index = checkpoints.rounds.len() - 1;
        self.certify_round(index);
        self.hold_own_buckets(index);
    }

    fn count_vote(&mut self, vote: Signed<CheckpointVote>) {
        let index =
            self.checkpoints.rounds.iter().position(|round| round.vote.root == vote.body.root);
        self.checkpoints.votes.insert(vote);
        if let Some(index) = index {
            self.certify_round(index);
        }
    }

    fn certify_round(&mut self, index: usize) {
        let round = &self.checkpoints.rounds[index];
        if round.certificate.is_some() {
            return;
        }
        // Votes have present members' signatures, and a certificate needs those of its own epoch.
        let signers =
            self.config.membership.find_common_replicas(&round.snapshot.control().membership);
        let votes = self.checkpoints.votes.iter_matching(round);
        let votes = votes.filter(|vote| signers.contains(vote.body.voter)).cloned().collect();
        let certificate = Certificate { height: round.height(), root: round.vote.root, votes };
        if certificate.check_quorums(self.quorums, round.snapshot.bucket_count()).is_ok() {
            self.checkpoints.rounds[index].certificate = Some(certificate);
        }
    }
}
