//! Puts checkpointed versions on this replica's disk, repairs what is missing, and releases buckets
//! that it no longer has to keep.

use std::time::Duration;

use selex_types::{
    BucketId, HoldJob, HoldJobId, ObjectEntry, ReplicaSet, WorkerAddress, WorkerCommand,
};

use super::Replicator;
use super::holdings::{OpenJob, Span};
use crate::coordinator::checkpointer::{Claim, Round, Votes};
use crate::coordinator::{Context, Observation, Outbox, RequestLog};

const MAX_REPAIRS_PER_WORKER: usize = 4;
/// A substitute copies whole buckets only after their maintainer has been demoted this long, and
/// not while that maintainer is refilling them.
const REPLICATION_GRACE: Duration = Duration::from_secs(60);
/// From this round of substitution on, every replica gets the changes that lack holders.
const LAST_SUBSTITUTION_ROUND: u32 = 3;

impl Replicator {
    /// Starts holding the changes of a new round's checkpoint.
    pub fn hold_own_buckets(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        log: &RequestLog,
        round: &mut Round,
    ) {
        let demoted = round.snapshot.control().get_demoted();
        for bucket in context.state.placement.iter_buckets() {
            // A demoted replica keeps its buckets current, so that it has little to do on its return.
            if self.is_maintainer(context, bucket, demoted)
                || self.is_maintainer(context, bucket, ReplicaSet::EMPTY)
            {
                self.hold_changes(context, outbox, log, round, bucket, true);
            } else if round.changes.buckets[bucket.index()].is_empty() {
                round.vote.holds_changes.insert(bucket);
            }
        }
    }

    /// Holds the changes of each bucket that lacks f + 1 holders, if this replica is next in rank.
    pub fn substitute_holders(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        log: &RequestLog,
        round: &mut Round,
        votes: &Votes,
    ) {
        let voters: ReplicaSet = votes.iter_matching(round).map(|vote| vote.body.voter).collect();
        if voters.len() < context.quorums.strong() {
            return;
        }
        let (demoted, round_number) =
            (round.snapshot.control().get_demoted(), round.substitution_count);
        let holders = votes.list_holders(round, |vote| &vote.holds_changes);
        for bucket in context.state.placement.iter_buckets() {
            let holders = holders[bucket.index()];
            let missing_count = context.quorums.weak().saturating_sub(holders.len());
            let maintainers = context.state.placement.get_maintainers(bucket, demoted);
            let candidates = voters.difference(holders).difference(maintainers);
            if (missing_count > 0 && round_number >= LAST_SUBSTITUTION_ROUND)
                || context.is_substitute(bucket, candidates, missing_count * round_number as usize)
            {
                self.hold_changes(context, outbox, log, round, bucket, false);
            }
        }
        // Votes may have been lost, so the checkpoint being overdue is a reason to repeat this one.
        round.has_unsent_claims = true;
    }

    /// Lists the buckets that this replica should hold completely and may not.
    pub fn queue_repairs(&mut self, context: &Context, refilling: ReplicaSet) {
        let (control, time) = (&context.state.control, context.state.position.time);
        let long_demoted: ReplicaSet = (control.get_demoted().iter())
            .filter(|replica| {
                time > control.standings[replica.index()].changed_at + REPLICATION_GRACE
                    && !refilling.contains(*replica)
            })
            .collect();
        let buckets = context.state.placement.iter_buckets().filter(|&bucket| {
            self.holdings.get_complete_through(bucket)
                < Some(self.retention.get_complete_sequence())
                && (self.is_maintainer(context, bucket, ReplicaSet::EMPTY)
                    || self.is_maintainer(context, bucket, long_demoted))
        });
        self.holdings.repair_queue = buckets.collect();
    }

    pub fn start_repairs(&mut self, context: &Context, outbox: &mut Outbox) {
        let position = context.state.base.position();
        while context.has_state
            && context.workers.has_owners()
            && self.holdings.get_repair_count() < MAX_REPAIRS_PER_WORKER * context.workers.len()
            && let Some(bucket) = self.holdings.repair_queue.pop_front()
        {
            if self.holdings.is_repairing(bucket) {
                continue;
            }
            let after = self.holdings.get_complete_through(bucket);
            if after.is_none() {
                self.prune_bucket(context, outbox, bucket);
            }
            let entries =
                context.state.base.iter_bucket(bucket).filter(|entry| Some(entry.version) > after);
            let entries = entries.map(|entry| (entry, Vec::new())).collect();
            let span = Span { after, through: position.sequence };
            self.start_job(
                context,
                outbox,
                OpenJob { bucket, span, round: None },
                position.height,
                entries,
            );
        }
    }

    pub fn count_incomplete_buckets(&self, context: &Context) -> usize {
        let required = Some(self.retention.get_complete_sequence());
        let buckets = context.state.placement.iter_buckets();
        let own = buckets.filter(|&bucket| self.is_maintainer(context, bucket, ReplicaSet::EMPTY));
        own.filter(|&bucket| self.holdings.get_complete_through(bucket) < required).count()
    }

    /// Draws conclusions from all votes on a stable checkpoint, once the next one is stable too.
    pub fn review_holders(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        round: &Round,
        votes: &Votes,
    ) {
        let demoted = round.snapshot.control().get_demoted();
        let change_holders = votes.list_holders(round, |vote| &vote.holds_changes);
        let complete_holders = votes.list_holders(round, |vote| &vote.holds_all);
        let voters: ReplicaSet = votes.iter_matching(round).map(|vote| vote.body.voter).collect();
        let mut reliable = voters;
        let mut incomplete_counts = vec![0; context.quorums.replica_count];
        self.repairing = ReplicaSet::EMPTY;
        if context.is_ready() {
            self.holdings.bound_unknown_claims(context.state.position.height);
        }
        for bucket in context.state.placement.iter_buckets() {
            let maintainers = context.state.placement.get_maintainers(bucket, demoted);
            let natural = context.state.placement.get_maintainers(bucket, ReplicaSet::EMPTY);
            let complete = complete_holders[bucket.index()];
            reliable = reliable.difference(maintainers.difference(change_holders[bucket.index()]));
            for replica in natural.difference(complete).iter() {
                self.repairing.insert(replica);
                incomplete_counts[replica.index()] += usize::from(voters.contains(replica));
            }
            if !self.retention.has_object_leases() {
                let is_needed = maintainers.union(natural).contains(context.config.replica)
                    || !maintainers.difference(complete).is_empty();
                self.release_bucket(context, outbox, bucket, round, is_needed);
            }
        }
        for peer in context.get_peer_ids().iter() {
            let observation = Observation::CheckpointVote {
                is_complete: reliable.contains(peer),
                incomplete_bucket_count: incomplete_counts[peer.index()],
            };
            outbox.observe(peer, observation);
        }
    }

    /// Deletes the copies of a bucket that neither the cluster nor an earlier claim needs: all of
    /// them, or those on former owners once the present owner is complete.
    fn release_bucket(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        bucket: BucketId,
        round: &Round,
        is_needed: bool,
    ) {
        let (height, sequence) = (round.height(), round.snapshot.position().sequence);
        if is_needed && self.holdings.get_complete_through(bucket) < Some(sequence) {
            return;
        }
        let owner = context.workers.get_owner(bucket);
        for worker in self.holdings.release_holders(bucket, height, owner.filter(|_| is_needed)) {
            outbox.send_to_worker(worker, WorkerCommand::Release { bucket, sequence });
            if Some(worker) == owner {
                self.holdings.invalidate_bucket(bucket);
            }
        }
    }

    fn is_maintainer(&self, context: &Context, bucket: BucketId, demoted: ReplicaSet) -> bool {
        context.state.placement.get_maintainers(bucket, demoted).contains(context.config.replica)
    }

    fn hold_changes(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        log: &RequestLog,
        round: &mut Round,
        bucket: BucketId,
        is_own: bool,
    ) {
        if (!is_own && round.vote.holds_changes.contains(bucket)) || !round.requested.insert(bucket)
        {
            return;
        }
        let position = round.snapshot.position();
        let span = Span { after: Some(round.changes.after), through: position.sequence };
        let list_producers = |entry: &ObjectEntry| {
            log.get(entry.version)
                .map_or(Vec::new(), |stored| stored.tally.get_producers().to_vec())
        };
        let entries = round.changes.buckets[bucket.index()].iter();
        let entries = entries.map(|entry| (*entry, list_producers(entry))).collect();
        let job = OpenJob { bucket, span, round: Some(round.id) };
        let progress = self.start_job(context, outbox, job, position.height, entries);
        match progress {
            JobProgress::Started => round.open_job_count += 1,
            JobProgress::Finished { holds_all } => round.claim_bucket(bucket, holds_all),
            JobProgress::NoWorker if round.changes.buckets[bucket.index()].is_empty() => {
                round.claim_bucket(bucket, false);
            }
            JobProgress::NoWorker => {}
        }
    }

    fn start_job(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        job: OpenJob,
        height: selex_types::Height,
        entries: Vec<(ObjectEntry, Vec<WorkerAddress>)>,
    ) -> JobProgress {
        let Some(owner) = context.workers.get_owner(job.bucket) else {
            return JobProgress::NoWorker;
        };
        self.holdings.record_claim(job.bucket, owner, height);
        if entries.is_empty() {
            return JobProgress::Finished {
                holds_all: self.holdings.record_span(job.bucket, job.span),
            };
        }
        let (id, is_repair) = (self.holdings.open_job(job), job.round.is_none());
        outbox.send_to_worker(owner, WorkerCommand::Hold(HoldJob { id, is_repair, entries }));
        JobProgress::Started
    }

    /// Records a finished hold job, and returns what a checkpoint vote may claim because of it.
    pub fn finish_job(&mut self, id: HoldJobId) -> Option<Claim> {
        let job = self.holdings.close_job(id)?;
        let holds_all = self.holdings.record_span(job.bucket, job.span);
        Some(Claim { round: job.round?, bucket: job.bucket, holds_all })
    }
}

enum JobProgress {
    Started,
    Finished { holds_all: bool },
    NoWorker,
}
