//! Writes the changes of pending checkpoints, as their maintainer or as a substitute.
//!
//! A replica writes every checkpoint while its disks keep up, and otherwise only those whose
//! alignment is at least its lag. A standby that has its outdated copies writes only pages, so it
//! replaces a demoted maintainer at once, and its jobs always have a maintainer's priority. Otherwise a
//! substitute starts only when its own writes are done and the missing claims are seconds overdue. Slow
//! disks therefore get less to write, never more.
//!
//! A faulty voter can send each replica other claims. So replicas tell each other which buckets of an
//! overdue checkpoint lack holders, and a substitute acts on any replica's list.

use std::collections::BTreeMap;
use std::time::Duration;

use selex_types::timing::REPEAT_INTERVAL;
use selex_types::{
    BucketId, BucketSet, Height, LocalTime, PeerMessage, PersistPriority, ReplicaId, ReplicaSet,
};

use super::Replicator;
use super::inventory::{ClosedJob, Job};
use crate::coordinator::checkpointer::{Claims, PendingCheckpoint};
use crate::coordinator::{Context, Outbox, RequestLog};

/// This replica's writes for one pending checkpoint.
pub(super) struct Flush {
    started_at: LocalTime,
    /// Buckets that are claimed or have an open job.
    requested: BucketSet,
    open: BucketSet,
    /// The part of `open` that this replica does not write as a substitute.
    open_as_maintainer: BucketSet,
    claims: Claims,
    has_unsent_claims: bool,
    voted_at: LocalTime,
    /// `None` if substitutes leave this checkpoint to a later one.
    substitution_delay: Option<Duration>,
    substitution_count: usize,
    /// Each peer's latest [`PeerMessage::MissingHolders`].
    missing_holders: BTreeMap<ReplicaId, BucketSet>,
    missing_holders_sent_at: LocalTime,
    /// When the latest batch of jobs started, and when its latest job ended.
    writing_since: LocalTime,
    written_at: LocalTime,
}

impl Flush {
    fn is_substitution_due(&self, now: LocalTime) -> bool {
        let is_due = |delay: Duration| now > self.written_at + delay;
        self.open.is_empty() && self.substitution_delay.is_some_and(is_due)
    }

    fn report_missing_holders(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        checkpoint: &PendingCheckpoint,
    ) {
        if self.substitution_count == 0
            || context.now < self.missing_holders_sent_at + REPEAT_INTERVAL
        {
            return;
        }
        self.missing_holders_sent_at = context.now;
        let (height, mut buckets) = (checkpoint.get_height(), BucketSet::default());
        for bucket in context.state.placement.iter_buckets() {
            if checkpoint.get_change_holders(bucket).len() < context.quorums.weak() {
                buckets.insert(bucket);
            }
        }
        outbox.broadcast(PeerMessage::MissingHolders { height, buckets }, false);
    }
}

impl Replicator {
    /// Starts to write this replica's buckets of a new checkpoint, unless its disks are behind.
    pub fn start_flush(&mut self, context: &Context, checkpoint: &PendingCheckpoint) {
        let (now, stable) = (context.now, context.state.base.position());
        let mut unstable = self.flushes.range(stable.height.next()..).map(|(_, flush)| flush);
        let oldest = unstable.find(|flush| !flush.open_as_maintainer.is_empty());
        if oldest.is_some_and(|oldest| now > oldest.started_at + checkpoint.alignment) {
            return;
        }
        let (tuning, buckets) = (&context.config.tuning, context.state.placement.iter_buckets());
        let mut changes =
            buckets.flat_map(|bucket| checkpoint.snapshot.iter_changes(bucket, stable.sequence));
        // Waiting only saves bytes, so a few objects are copied at once.
        let substitution_delay = if changes.nth(tuning.max_prompt_copy_count).is_none() {
            Some(tuning.prompt_substitution_delay)
        } else {
            Some(tuning.substitution_delay).filter(|&delay| checkpoint.alignment >= delay)
        };
        let flush = Flush {
            started_at: now,
            requested: BucketSet::default(),
            open: BucketSet::default(),
            open_as_maintainer: BucketSet::default(),
            claims: Claims::default(),
            has_unsent_claims: false,
            voted_at: now,
            substitution_delay,
            substitution_count: 0,
            missing_holders: BTreeMap::new(),
            missing_holders_sent_at: now,
            writing_since: now,
            written_at: now,
        };
        self.flushes.insert(checkpoint.get_height(), flush);
        self.request_buckets(context, checkpoint, |_| false);
    }

    /// Advances the writes of `checkpoints`, which are all pending ones. Returns the votes to send.
    pub fn advance_flushes(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        log: &RequestLog,
        checkpoints: &[PendingCheckpoint],
    ) -> Vec<(Height, Claims)> {
        self.flushes
            .retain(|&height, _| checkpoints.iter().any(|pending| pending.get_height() == height));
        // A worker that has just joined may need the space for its first job.
        self.prune_versions(context, outbox);
        self.send_due_jobs(context, outbox, log);
        self.advance_write_ahead(context, outbox, log);
        self.inventory
            .take_closed_jobs()
            .into_iter()
            .for_each(|job| self.record_closed_job(context.now, job));
        // The changes of an earlier checkpoint are covered once a later one has enough holders.
        let covered = checkpoints.iter().rposition(PendingCheckpoint::has_enough_holders);
        for checkpoint in &checkpoints[covered.map_or(0, |index| index + 1)..] {
            self.release_outputs(context, outbox, checkpoint);
            let flush = self.flushes.get(&checkpoint.get_height());
            if flush.is_some_and(|flush| flush.is_substitution_due(context.now)) {
                self.substitute_holders(context, checkpoint);
                self.send_due_jobs(context, outbox, log);
            }
            if let Some(flush) = self.flushes.get_mut(&checkpoint.get_height()) {
                flush.report_missing_holders(context, outbox, checkpoint);
            }
        }
        let due = self.flushes.iter_mut().filter(|(_, flush)| {
            let has_waited = context.now > flush.voted_at + REPEAT_INTERVAL;
            flush.has_unsent_claims && (flush.open.is_empty() || has_waited)
        });
        let take_claims = |(&height, flush): (&Height, &mut Flush)| {
            flush.has_unsent_claims = false;
            flush.voted_at = context.now;
            (height, flush.claims.clone())
        };
        due.map(take_claims).collect()
    }

    /// Records the `buckets` of the checkpoint at `height` for which `peer` has too few holders.
    pub fn record_missing_holders(&mut self, peer: ReplicaId, height: Height, buckets: BucketSet) {
        if let Some(flush) = self.flushes.get_mut(&height) {
            flush.missing_holders.insert(peer, buckets);
        }
    }

    fn record_closed_job(
        &mut self,
        now: LocalTime,
        ClosedJob { job, holds_changes, holds_all }: ClosedJob,
    ) {
        let Some(flush) = self.flushes.get_mut(&job.height) else { return };
        flush.open.remove(job.bucket);
        flush.open_as_maintainer.remove(job.bucket);
        flush.written_at = now;
        // The peers' writes take about as long as this replica's.
        let write_time = now.duration_since(flush.writing_since);
        flush.substitution_delay = flush.substitution_delay.map(|delay| delay.max(write_time));
        if holds_changes {
            flush.claims.holds_changes.insert(job.bucket);
            flush.has_unsent_claims = true;
        } else {
            flush.requested.remove(job.bucket);
        }
        if holds_all {
            flush.claims.holds_all.insert(job.bucket);
        }
    }

    /// Copies the changes of each bucket that lacks f + 1 holders, if this replica is next in rank.
    /// Each repetition adds one more substitute, since up to f of them may be faulty too.
    fn substitute_holders(&mut self, context: &Context, checkpoint: &PendingCheckpoint) {
        let flush = self.flushes.get_mut(&checkpoint.get_height()).expect("the flush is due");
        flush.writing_since = context.now;
        flush.written_at = context.now;
        // Votes may have been lost, so the checkpoint being overdue is a reason to repeat this one.
        flush.has_unsent_claims = true;
        if !checkpoint.is_certified() {
            return;
        }
        let spare_count = flush.substitution_count;
        flush.substitution_count += 1;
        let (voters, placement) = (checkpoint.get_voters(), &context.state.placement);
        let reports: Vec<_> = flush.missing_holders.values().cloned().collect();
        let is_substitute = |bucket| {
            let holders = checkpoint.get_change_holders(bucket);
            // Of 2f + 1 holders, f + 1 send their claims to every replica.
            let is_reported = holders.len() < context.quorums.strong()
                && reports.iter().any(|buckets| buckets.contains(bucket));
            let missing_count =
                context.quorums.weak().saturating_sub(holders.len()).max(is_reported.into());
            let maintainers = placement.get_maintainers(bucket, ReplicaSet::EMPTY);
            let candidates = voters.difference(holders).difference(maintainers);
            missing_count > 0
                && context.is_substitute(bucket, candidates, missing_count + spare_count)
        };
        self.request_buckets(context, checkpoint, is_substitute);
    }

    /// Queues the missing jobs of the buckets that this replica maintains or `is_substitute` accepts, and
    /// claims the other buckets that have no changes.
    fn request_buckets(
        &mut self,
        context: &Context,
        checkpoint: &PendingCheckpoint,
        is_substitute: impl Fn(BucketId) -> bool,
    ) {
        let (snapshot, stable) = (&checkpoint.snapshot, context.state.base.position().sequence);
        let (height, through) = (snapshot.position().height, snapshot.position().sequence);
        let mut flush = self.flushes.remove(&height).expect("the checkpoint has a flush");
        let mut jobs = Vec::new();
        for bucket in context.state.placement.iter_buckets() {
            if flush.requested.contains(bucket) {
                continue;
            }
            let is_maintainer = self.writes_all_changes(context, bucket);
            if (is_maintainer || is_substitute(bucket))
                && let Some(owner) = context.workers.get_owner(bucket)
                && let Some(span) = self.inventory.plan_span(bucket, through)
            {
                let priority = match is_maintainer || self.outdated_copies.is_filled(bucket) {
                    true => PersistPriority::Maintainer,
                    false => PersistPriority::Substitute,
                };
                jobs.push((owner, Job { bucket, span, priority, height }));
                flush.requested.insert(bucket);
                flush.open.insert(bucket);
                if is_maintainer {
                    flush.open_as_maintainer.insert(bucket);
                }
            } else if !snapshot.has_changes(bucket, stable) {
                flush.requested.insert(bucket);
                flush.claims.holds_changes.insert(bucket);
                flush.has_unsent_claims = true;
            }
        }
        self.flushes.insert(height, flush);
        self.queue_jobs(context, snapshot, jobs);
    }

    /// Lets the workers evict their outputs up to a certified checkpoint that every voter has written
    /// as a maintainer. That spares memory while the stable checkpoint waits for substitutes. If the
    /// claims are false, the stored requests rebuild the outputs.
    fn release_outputs(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        checkpoint: &PendingCheckpoint,
    ) {
        let position = checkpoint.snapshot.position();
        if position.height > self.released_height
            && checkpoint.is_certified()
            && checkpoint.get_voters().contains(context.config.replica)
            && checkpoint
                .iter_votes()
                .all(|vote| vote.holds_changes.is_superset(&self.maintained[vote.voter.index()]))
        {
            self.released_height = position.height;
            self.outputs.record_written_cut(context, position.sequence);
            self.outputs.release_through(context, outbox, position.sequence);
        }
    }
}
