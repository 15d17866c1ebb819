//! Writes changed objects ahead of their checkpoints, while a bucket without a holder stops those.
//!
//! A root needs every outcome, and a stable checkpoint every changed version. Until a holder returns,
//! the workers would thus keep all their outputs in memory, and soon close admission for all buckets.
//! So each replica writes the versions that its jobs for each cut will name, and then releases its
//! outputs. No vote claims these writes. If one is released too early, the stored requests rebuild it.
//!
//! That would happen to the outputs of the requests that have waited for the holder, since their cuts
//! were written without them. So after its return, releases wait for a stable checkpoint that has those.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use selex_types::{
    BucketId, ObjectEntry, ObjectId, ObjectVersion, PersistJobId, PersistPriority, Position,
    Sequence, WorkerCommand,
};

use super::Replicator;
use super::dispatch::OpenJob;
use super::inventory::{Job, MAX_JOBS_PER_BUCKET, Span};
use crate::coordinator::{Context, Outbox, RequestLog};

#[derive(Default)]
pub(super) struct WriteAhead {
    /// The cuts after `requested_through`.
    cuts: VecDeque<Position>,
    /// The stable checkpoint, or the last later cut whose jobs were sent.
    requested_through: Sequence,
    /// The unfinished jobs of each cut, with the cut before it.
    open_cuts: Vec<(Range<PersistJobId>, Sequence)>,
    /// The last request that had no outcome when its cut was written.
    last_skipped: Sequence,
    /// The last request that was ordered while a bucket had no holder, and the cost of all stored
    /// requests then. `None` once the stable checkpoint covers it.
    outage_end: Option<(Sequence, u64)>,
}

impl WriteAhead {
    /// Returns the cost of the stored requests that no faster disk could have discarded.
    pub fn get_outage_cost_us(&self) -> u64 {
        self.outage_end.map_or(0, |(_, cost_us)| cost_us)
    }
}

impl Replicator {
    pub fn record_cut(&mut self, position: Position) {
        self.write_ahead.cuts.push_back(position);
    }

    pub(super) fn advance_write_ahead(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        log: &RequestLog,
    ) {
        let (state, stable) = (&mut self.write_ahead, context.state.base.position().sequence);
        if !context.blocked.is_empty() {
            state.outage_end = Some((context.state.position.sequence, log.stored_cost_us));
        }
        state.outage_end.take_if(|&mut (last, _)| last <= stable);
        state.requested_through = state.requested_through.max(stable);
        // A state sync repeats the cuts after its checkpoint.
        while state.cuts.pop_front_if(|cut| cut.sequence <= state.requested_through).is_some() {}
        if state.outage_end.is_none() {
            return state.open_cuts.clear();
        }
        // The first cuts have versions that only the missing workers had, so later ones pass them.
        let is_written =
            |(ids, _): &mut (Range<_>, _)| self.sent_jobs.range(ids.clone()).next().is_none();
        // Peers write at the same pace, and may still fetch the outputs of the finished cut itself.
        if let Some((_, previous)) = state.open_cuts.extract_if(.., is_written).last()
            && (!context.blocked.is_empty() || state.last_skipped <= stable)
        {
            for worker in context.workers.iter_ids() {
                outbox.send_to_worker(worker, WorkerCommand::ReleaseOutputs(previous));
            }
        }
        let iter_uncertified = |cut: Position| {
            let open = log.iter_open().take_while(move |stored| stored.sequence <= cut.sequence);
            open.filter(|stored| !stored.tally.is_certified()).map(|stored| stored.sequence)
        };
        let is_complete = |cut: &mut Position| {
            cut.sequence <= context.state.position.sequence
                && iter_uncertified(*cut).all(|sequence| context.blocked.contains_request(sequence))
        };
        if state.open_cuts.len() < MAX_JOBS_PER_BUCKET
            && let Some(cut) = state.cuts.pop_front_if(is_complete)
        {
            state.last_skipped = iter_uncertified(cut).fold(state.last_skipped, Sequence::max);
            let previous = std::mem::replace(&mut state.requested_through, cut.sequence);
            let first_id = self.inventory.allocate_job_id();
            self.write_changes(context, outbox, log, previous, cut);
            self.write_ahead.open_cuts.push((first_id..self.inventory.allocate_job_id(), previous));
        }
    }

    /// Sends the jobs for the trusted versions after `previous` that are the newest at `cut`.
    fn write_changes(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        log: &RequestLog,
        previous: Sequence,
        cut: Position,
    ) {
        let mut changes = BTreeMap::<BucketId, BTreeMap<ObjectId, Sequence>>::new();
        let sequences = (previous.0 + 1..=cut.sequence.0).map(Sequence);
        for stored in sequences.filter_map(|sequence| log.get(sequence)) {
            for object in stored.request.plan.iter_writes() {
                let bucket = context.state.placement.get_bucket(object);
                if !stored.assignment.executors.is_empty() {
                    changes.entry(bucket).or_default().insert(object, stored.sequence);
                }
            }
        }
        let span = Span { after: Some(previous), through: cut.sequence };
        for (bucket, versions) in changes {
            let owner = context.workers.get_owner(bucket);
            let Some(owner) = owner.filter(|_| self.writes_all_changes(context, bucket)) else {
                continue;
            };
            let find_entry =
                |(object, version)| log.find_entry(context, ObjectVersion { object, version });
            let entries: Vec<ObjectEntry> = versions.into_iter().filter_map(find_entry).collect();
            let job =
                Job { bucket, span, priority: PersistPriority::Maintainer, height: cut.height };
            self.inventory.record_holder(job, owner);
            let open = OpenJob { id: self.inventory.allocate_job_id(), owner, job };
            self.send_entries(context, outbox, open, entries, Some(log));
        }
    }
}
