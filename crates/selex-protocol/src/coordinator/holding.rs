//! Puts checkpointed versions on this replica's disk, repairs what is missing, and releases buckets
//! that it no longer has to keep.

use std::time::Duration;

use selex_types::{
    BucketId, HoldJob, HoldJobId, ObjectEntry, ReplicaSet, WorkerAddress, WorkerCommand,
};

use super::Coordinator;
use super::holdings::{OpenJob, Span};
use super::round::Round;

const MAX_REPAIRS_PER_WORKER: usize = 4;
/// A substitute copies whole buckets only after their maintainer has been demoted this long, and
/// not while that maintainer is refilling them.
const REPLICATION_GRACE: Duration = Duration::from_secs(60);
/// From this round of substitution on, every replica gets the changes that lack holders.
const LAST_SUBSTITUTION_ROUND: u32 = 3;

impl Coordinator {
    /// Starts holding the changes of a new round's checkpoint.
    pub(super) fn hold_own_buckets(&mut self, index: usize) {
        let demoted = self.checkpoints.rounds[index].snapshot.control().get_demoted();
        for bucket in self.state.placement.iter_buckets() {
            // A demoted replica keeps its buckets current, so that it has little to do on its return.
            if self.is_maintainer(bucket, demoted) || self.is_maintainer(bucket, ReplicaSet::EMPTY)
            {
                self.hold_changes(index, bucket, true);
            } else if self.checkpoints.rounds[index].changes.buckets[bucket.index()].is_empty() {
                self.checkpoints.rounds[index].vote.holds_changes.insert(bucket);
            }
        }
    }

    /// Holds the changes of each bucket that lacks f + 1 holders, if this replica is next in rank.
    pub(super) fn substitute_holders(&mut self, index: usize) {
        let round = &self.checkpoints.rounds[index];
        let votes = &self.checkpoints.votes;
        let voters: ReplicaSet = votes.iter_matching(round).map(|vote| vote.body.voter).collect();
        if voters.len() < self.quorums.strong() {
            return;
        }
        let (demoted, round_number) =
            (round.snapshot.control().get_demoted(), round.substitution_count);
        let holders = votes.list_holders(round, |vote| &vote.holds_changes);
        for bucket in self.state.placement.iter_buckets() {
            let holders = holders[bucket.index()];
            let missing_count = self.quorums.weak().saturating_sub(holders.len());
            let maintainers = self.state.placement.get_maintainers(bucket, demoted);
            let candidates = voters.difference(holders).difference(maintainers);
            if (missing_count > 0 && round_number >= LAST_SUBSTITUTION_ROUND)
                || self.is_substitute(bucket, candidates, missing_count * round_number as usize)
            {
                self.hold_changes(index, bucket, false);
            }
        }
        // Votes may have been lost, so the checkpoint being overdue is a reason to repeat this one.
        self.checkpoints.rounds[index].has_unsent_claims = true;
    }

    pub(super) fn handle_held(&mut self, jobs: &[HoldJobId]) {
        for &id in jobs {
            let Some(job) = self.holdings.close_job(id) else { continue };
            let holds_all = self.holdings.record_span(job.bucket, job.span);
            let mut rounds = self.checkpoints.rounds.iter_mut();
            if let Some(round) = rounds.find(|round| Some(round.id) == job.round) {
                round.open_job_count -= 1;
                claim_bucket(round, job.bucket, holds_all);
            }
        }
        self.start_repairs();
        for index in 0..self.checkpoints.rounds.len() {
            self.send_vote_if_due(index);
        }
    }

    /// Lists the buckets that this replica should hold completely and may not.
    pub(super) fn queue_repairs(&mut self) {
        let (control, time) = (&self.state.control, self.state.position.time);
        let long_demoted: ReplicaSet = (control.get_demoted().iter())
            .filter(|replica| {
                time > control.standings[replica.index()].changed_at + REPLICATION_GRACE
                    && !self.health.is_refilling(*replica, self.clock)
            })
            .collect();
        let buckets = self.state.placement.iter_buckets().filter(|&bucket| {
            self.holdings.get_complete_through(bucket)
                < Some(self.retention.get_complete_sequence())
                && (self.is_maintainer(bucket, ReplicaSet::EMPTY)
                    || self.is_maintainer(bucket, long_demoted))
        });
        self.holdings.repair_queue = buckets.collect();
    }

    pub(super) fn start_repairs(&mut self) {
        let position = self.state.base.position();
        while self.has_state
            && self.workers.has_owners()
            && self.holdings.get_repair_count() < MAX_REPAIRS_PER_WORKER * self.workers.len()
            && let Some(bucket) = self.holdings.repair_queue.pop_front()
        {
            if self.holdings.is_repairing(bucket) {
                continue;
            }
            let after = self.holdings.get_complete_through(bucket);
            if after.is_none() {
                self.prune_bucket(bucket);
            }
            let entries =
                self.state.base.iter_bucket(bucket).filter(|entry| Some(entry.version) > after);
            let entries = entries.map(|entry| (entry, Vec::new())).collect();
            let span = Span { after, through: position.sequence };
            self.start_job(OpenJob { bucket, span, round: None }, position.height, entries);
        }
    }

    pub(super) fn count_incomplete_buckets(&self) -> usize {
        let required = Some(self.retention.get_complete_sequence());
        let buckets = self.state.placement.iter_buckets();
        let own = buckets.filter(|&bucket| self.is_maintainer(bucket, ReplicaSet::EMPTY));
        own.filter(|&bucket| self.holdings.get_complete_through(bucket) < required).count()
    }

    /// Draws conclusions from all votes on a stable checkpoint, once the next one is stable too.
    pub(super) fn review_holders(&mut self, round: &Round) {
        let votes = &self.checkpoints.votes;
        let demoted = round.snapshot.control().get_demoted();
        let change_holders = votes.list_holders(round, |vote| &vote.holds_changes);
        let complete_holders = votes.list_holders(round, |vote| &vote.holds_all);
        let voters: ReplicaSet = votes.iter_matching(round).map(|vote| vote.body.voter).collect();
        let mut reliable = voters;
        let mut incomplete_counts = vec![0; self.quorums.replica_count];
        self.repairing = ReplicaSet::EMPTY;
        if self.is_ready() {
            self.holdings.bound_unknown_claims(self.state.position.height);
        }
        for bucket in self.state.placement.iter_buckets() {
            let maintainers = self.state.placement.get_maintainers(bucket, demoted);
            let natural = self.state.placement.get_maintainers(bucket, ReplicaSet::EMPTY);
            let complete = complete_holders[bucket.index()];
            reliable = reliable.difference(maintainers.difference(change_holders[bucket.index()]));
            for replica in natural.difference(complete).iter() {
                self.repairing.insert(replica);
                incomplete_counts[replica.index()] += usize::from(voters.contains(replica));
            }
            if !self.retention.has_object_leases() {
                let is_needed = maintainers.union(natural).contains(self.config.replica)
                    || !maintainers.difference(complete).is_empty();
                self.release_bucket(bucket, round, is_needed);
            }
        }
        for peer in self.outbox.peers.iter() {
            self.health.record_checkpoint_vote(peer, reliable.contains(peer));
            self.health.record_incomplete_buckets(
                peer,
                incomplete_counts[peer.index()],
                self.clock,
            );
        }
    }

    /// Deletes the copies of a bucket that neither the cluster nor an earlier claim needs: all of
    /// them, or those on former owners once the present owner is complete.
    fn release_bucket(&mut self, bucket: BucketId, round: &Round, is_needed: bool) {
        let (height, sequence) = (round.height(), round.snapshot.position().sequence);
        if is_needed && self.holdings.get_complete_through(bucket) < Some(sequence) {
            return;
        }
        let owner = self.workers.get_owner(bucket);
        for worker in self.holdings.release_holders(bucket, height, owner.filter(|_| is_needed)) {
            self.outbox.send_to_worker(worker, WorkerCommand::Release { bucket, sequence });
            if Some(worker) == owner {
                self.holdings.invalidate_bucket(bucket);
            }
        }
    }

    fn is_maintainer(&self, bucket: BucketId, demoted: ReplicaSet) -> bool {
        self.state.placement.get_maintainers(bucket, demoted).contains(self.config.replica)
    }

    fn hold_changes(&mut self, index: usize, bucket: BucketId, is_own: bool) {
        let round = &mut self.checkpoints.rounds[index];
        if (!is_own && round.vote.holds_changes.contains(bucket)) || !round.requested.insert(bucket)
        {
            return;
        }
        let position = round.snapshot.position();
        let span = Span { after: Some(round.changes.after), through: position.sequence };
        let list_producers = |entry: &ObjectEntry| {
            self.log
                .get(entry.version)
                .map_or(Vec::new(), |stored| stored.tally.get_producers().to_vec())
        };
        let entries = round.changes.buckets[bucket.index()].iter();
        let entries = entries.map(|entry| (*entry, list_producers(entry))).collect();
        let job = OpenJob { bucket, span, round: Some(round.id) };
        let progress = self.start_job(job, position.height, entries);
        let round = &mut self.checkpoints.rounds[index];
        match progress {
            JobProgress::Started => round.open_job_count += 1,
            JobProgress::Finished { holds_all } => claim_bucket(round, bucket, holds_all),
            JobProgress::NoWorker if round.changes.buckets[bucket.index()].is_empty() => {
                claim_bucket(round, bucket, false);
            }
            JobProgress::NoWorker => {}
        }
    }

    fn start_job(
        &mut self,
        job: OpenJob,
        height: selex_types::Height,
        entries: Vec<(ObjectEntry, Vec<WorkerAddress>)>,
    ) -> JobProgress {
        let Some(owner) = self.workers.get_owner(job.bucket) else { return JobProgress::NoWorker };
        self.holdings.record_claim(job.bucket, owner, height);
        if entries.is_empty() {
            return JobProgress::Finished {
                holds_all: self.holdings.record_span(job.bucket, job.span),
            };
        }
        let (id, is_repair) = (self.holdings.open_job(job), job.round.is_none());
        self.outbox.send_to_worker(owner, WorkerCommand::Hold(HoldJob { id, is_repair, entries }));
        JobProgress::Started
    }
}

enum JobProgress {
    Started,
    Finished { holds_all: bool },
    NoWorker,
}

fn claim_bucket(round: &mut Round, bucket: BucketId, holds_all: bool) {
    round.vote.holds_changes.insert(bucket);
    if holds_all {
        round.vote.holds_all.insert(bucket);
    }
    round.has_unsent_claims = true;
}
