//! Builds checkpoints, votes on them, and makes them stable.
//!
//! cut ─all outcomes believed─► built ─changes on disk─► voted ─certificate─► saved ─► stable

mod round;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use selex_types::{
    BucketSet, Certificate, CheckpointVote, Height, Manifest, PeerMessage, ReplicaId, Sequence,
    Signed, Snapshot, StableCheckpoint,
};

use super::job::{Adoption, BuiltSnapshot, Changes, Interval};
use super::prefetching::GROUP_LENGTH;
use super::state::Cut;
use super::state_sync::Target;
use super::tracker::prefetch_history;
use super::{Action, Context, Job, Outbox, RequestLog};
pub(super) use round::{Claim, Round, RoundId, Votes};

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

pub(super) struct Checkpointer {
    stable: StableCheckpoint,
    /// The last snapshot built or adopted.
    latest: Arc<Snapshot>,
    cuts: VecDeque<Cut>,
    /// The consecutive believed requests after `latest`, or after the snapshot being built.
    interval: Interval,
    is_building: bool,
    /// In order of height. The first stays after it is stable, to collect late votes.
    rounds: VecDeque<Round>,
    round_count: u64,
    votes: Votes,
    saving: Option<Save>,
}

impl Checkpointer {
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

    pub fn get_stable(&self) -> &StableCheckpoint {
        &self.stable
    }

    /// Returns the last snapshot built or adopted.
    pub fn get_latest_snapshot(&self) -> &Snapshot {
        &self.latest
    }

    pub fn get_votes(&self) -> &Votes {
        &self.votes
    }

    pub fn is_saving(&self) -> bool {
        self.saving.is_some()
    }

    pub fn push_cut(&mut self, cut: Cut) {
        self.cuts.push_back(cut);
    }

    /// Returns the checkpoint that is now on disk.
    pub fn finish_save(&mut self) -> Option<Save> {
        self.saving.take()
    }

    /// Makes a checkpoint that this replica built and saved the stable one. Returns the previous
    /// one, and its round if this replica built it.
    pub fn stabilize(&mut self, checkpoint: StableCheckpoint) -> (StableCheckpoint, Option<Round>) {
        let previous = std::mem::replace(&mut self.stable, checkpoint);
        let superseded_count =
            self.rounds.partition_point(|round| round.height() < self.stable.certificate.height);
        let round = self
            .rounds
            .drain(..superseded_count)
            .find(|round| round.height() == previous.certificate.height);
        (previous, round)
    }

    /// Adds a bucket whose hold job has finished to its round's vote.
    pub fn record_claim(&mut self, claim: Claim) {
        if let Some(round) = self.rounds.iter_mut().find(|round| round.id == claim.round) {
            round.open_job_count -= 1;
            round.claim_bucket(claim.bucket, claim.holds_all);
        }
    }

    pub fn forget_voter(&mut self, voter: ReplicaId) {
        self.votes.forget_voter(voter);
    }

    /// While this replica is still writing, its peers probably are too, and substitutes would only
    /// add writes to the disks. Returns whether that is a reason to wait.
    fn should_postpone_substitution(&self, context: &Context) -> bool {
        let stable_height = self.get_stable_height();
        let rounds = &self.rounds;
        let oldest = rounds.iter().find(|round| round.height() > stable_height);
        if rounds.len() == MAX_ROUND_COUNT
            || oldest.is_none_or(|round| context.now > round.built_at + MAX_WRITE_TIME)
        {
            return false;
        }
        rounds.iter().any(|round| round.open_job_count > 0)
    }

    /// Returns the round that needs more substitute holders now, if any, and all votes.
    pub fn begin_substitution(&mut self, context: &Context) -> Option<(&mut Round, &Votes)> {
        for round in self.rounds.iter_mut().filter(|round| round.open_job_count > 0) {
            round.written_at = context.now.min(round.built_at + MAX_WRITE_TIME);
        }
        if self.should_postpone_substitution(context) {
            return None;
        }
        // Substitutes for the newest overdue checkpoint also cover the changes of older ones.
        let stable_height = self.get_stable_height();
        let is_overdue = |round: &Round| context.now > round.get_substitution_time(1);
        if let Some(index) = self.rounds.iter().rposition(is_overdue) {
            let round = &mut self.rounds[index];
            let due_at = round.get_substitution_time(round.substitution_count + 1);
            if round.height() > stable_height && round.certificate.is_none() && context.now > due_at
            {
                round.substitution_count += 1;
                return Some((round, &self.votes));
            }
        }
        None
    }

    /// A vote claims that the checkpoint's history is on disk, which holds through `synced_sequence`.
    pub fn send_due_votes(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        synced_sequence: Sequence,
    ) {
        let is_synced = |round: &Round| round.snapshot.position().sequence <= synced_sequence;
        for index in 0..self.rounds.partition_point(is_synced) {
            self.send_vote_if_due(context, outbox, index);
        }
    }

    fn send_vote_if_due(&mut self, context: &Context, outbox: &mut Outbox, index: usize) {
        let round = &mut self.rounds[index];
        let is_due = round.open_job_count == 0 || context.now > round.voted_at + PARTIAL_VOTE_DELAY;
        if round.has_unsent_claims && is_due {
            (round.has_unsent_claims, round.voted_at) = (false, context.now);
            let vote = context.config.key.sign(context.config.cluster, round.vote.clone());
            outbox.broadcast(PeerMessage::CheckpointVote(vote.clone()), false);
            self.count_vote(context, vote);
        }
    }

    /// Saves the newest certified checkpoint or `adoption`, whichever is later. No save may be running.
    pub fn save_next_checkpoint(&mut self, outbox: &mut Outbox, adoption: Option<Adoption>) {
        assert!(self.saving.is_none(), "one save runs at a time");
        let stable_height = self.get_stable_height();
        let own = self.rounds.iter().rev().find_map(|round| {
            let certificate =
                round.certificate.as_ref().filter(|_| round.height() > stable_height)?;
            let (snapshot, certificate) = (round.snapshot.clone(), Arc::new(certificate.clone()));
            Some((StableCheckpoint { snapshot, certificate }, round.changes.clone()))
        });
        let own_height = own.as_ref().map_or(stable_height, |(own, _)| own.certificate.height);
        let adoption =
            adoption.filter(|adoption| adoption.checkpoint.certificate.height > own_height);
        let (checkpoint, save) = match (adoption, own) {
            (Some(adoption), _) => (adoption.checkpoint.clone(), Save::Adopted(adoption)),
            (None, Some((checkpoint, changes))) => {
                (checkpoint.clone(), Save::Own(checkpoint, changes))
            }
            (None, None) => return,
        };
        outbox.push(Action::SaveCheckpoint(checkpoint));
        self.saving = Some(save);
    }

    /// Collects believed outcomes, and starts a build once they reach the next cut.
    pub fn build_next_snapshot(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        log: &RequestLog,
    ) {
        let last = self.cuts.front().map_or(context.state.position, |cut| cut.position).sequence;
        while self.interval.get_next_sequence() <= last {
            let stored = &log[self.interval.get_next_sequence()];
            let Some(outcome) = stored.tally.get_believed() else { return };
            if stored.sequence.0.is_multiple_of(GROUP_LENGTH as u64) {
                prefetch_history(log, stored.sequence.next());
            }
            self.interval.push(stored, outcome);
        }
        if !self.is_building
            && let Some(cut) = self.cuts.pop_front()
        {
            self.is_building = true;
            let (previous, interval) = (self.latest.clone(), self.interval.take_contents());
            let job = Job::build_snapshot(
                previous,
                cut,
                interval,
                context.state.base.position().sequence,
            );
            outbox.push(Action::RunJob(job));
        }
    }

    /// Returns the round of a new snapshot, unless an adoption has made the snapshot obsolete.
    pub fn begin_round(&mut self, context: &Context, built: BuiltSnapshot) -> Option<&mut Round> {
        let BuiltSnapshot { previous, snapshot, changes } = built;
        if !Arc::ptr_eq(&previous, &self.latest) {
            return None;
        }
        self.is_building = false;
        self.latest = snapshot.clone();
        self.round_count += 1;
        if self.rounds.len() == MAX_ROUND_COUNT {
            self.rounds.pop_front();
        }
        self.rounds.push_back(Round {
            id: RoundId(self.round_count),
            vote: CheckpointVote {
                voter: context.config.replica,
                height: snapshot.position().height,
                root: snapshot.root(),
                holds_changes: BucketSet::default(),
                holds_all: BucketSet::default(),
            },
            snapshot,
            changes,
            built_at: context.now,
            written_at: context.now,
            requested: BucketSet::default(),
            open_job_count: 0,
            has_unsent_claims: true,
            voted_at: context.now,
            substitution_count: 0,
            certificate: None,
        });
        let index = self.rounds.len() - 1;
        self.certify_round(context, index);
        self.rounds.back_mut()
    }

    /// Counts a vote whose signature is verified.
    pub fn count_vote(&mut self, context: &Context, vote: Signed<CheckpointVote>) {
        let index = self.rounds.iter().position(|round| round.vote.root == vote.body.root);
        self.votes.insert(vote);
        if let Some(index) = index {
            self.certify_round(context, index);
        }
    }

    fn certify_round(&mut self, context: &Context, index: usize) {
        let round = &self.rounds[index];
        if round.certificate.is_some() {
            return;
        }
        // Votes have present members' signatures, and a certificate needs those of its own epoch.
        let signers =
            context.config.membership.find_common_replicas(&round.snapshot.control().membership);
        let votes = self.votes.iter_matching(round);
        let votes = votes.filter(|vote| signers.contains(vote.body.voter)).cloned().collect();
        let certificate = Certificate { height: round.height(), root: round.vote.root, votes };
        if certificate.check_quorums(context.quorums, round.snapshot.bucket_count()).is_ok() {
            self.rounds[index].certificate = Some(certificate);
        }
    }

    /// Uses a peer's certificate for a checkpoint that this replica has built or is about to build.
    /// Returns any other, which needs a transfer.
    pub fn absorb_certificate(
        &mut self,
        context: &Context,
        log: &RequestLog,
        target: Target,
    ) -> Option<Target> {
        let root = target.certificate.root;
        if let Some(round) = self.rounds.iter_mut().find(|round| round.vote.root == root) {
            round.certificate.get_or_insert(target.certificate);
        } else if self.is_about_to_build(context, log, &target.manifest) {
            target.certificate.votes.into_iter().for_each(|vote| self.votes.insert(vote));
        } else {
            return Some(target);
        }
        None
    }

    fn is_about_to_build(&self, context: &Context, log: &RequestLog, manifest: &Manifest) -> bool {
        let position = manifest.position;
        let mut covered = log.iter_open().take_while(|stored| stored.sequence <= position.sequence);
        self.latest.position().height < position.height
            && position.height <= context.state.position.height
            && covered.all(|stored| stored.tally.get_believed().is_some())
    }
}
