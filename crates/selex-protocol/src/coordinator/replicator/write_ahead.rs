//! Writes changed objects ahead of their checkpoints, while a bucket without a holder stops those.
//!
//! A root needs every outcome, and a stable checkpoint every changed version. Until a holder returns,
//! the workers would thus keep all their outputs in memory, and soon close admission for all buckets.
//! So each replica writes the versions that its jobs for each cut will name, and then releases its
//! outputs. No vote claims these writes. If one is released too early, the stored requests rebuild it.
//!
//! A cut skips the requests that wait for the holder. It has their inputs instead, and a later cut their
//! outputs, so that neither needs a rebuild after the holder's return.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use selex_types::{
    BucketId, ObjectEntry, ObjectId, ObjectVersion, PersistJobId, PersistPriority, Position,
    Sequence,
};

use super::Replicator;
use super::dispatch::OpenJob;
use super::inventory::{Job, MAX_JOBS_PER_BUCKET, Span};
use crate::coordinator::tracker::StoredRequest;
use crate::coordinator::{Context, Outbox, RequestLog};

struct OpenCut {
    jobs: Range<PersistJobId>,
    /// The oldest request whose outputs `jobs` may name.
    first_sequence: Sequence,
}

#[derive(Default)]
pub(super) struct WriteAhead {
    /// The cuts after `requested_through`.
    cuts: VecDeque<Position>,
    /// The stable checkpoint, or the last later cut whose jobs were sent.
    requested_through: Sequence,
    /// The cuts with unfinished jobs, in order.
    open_cuts: Vec<OpenCut>,
    /// The requests through `requested_through` whose outputs no job has named.
    skipped: BTreeSet<Sequence>,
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
            state.skipped.clear();
            return state.open_cuts.clear();
        }
        self.release_written_outputs(context, outbox, log);
        let state = &mut self.write_ahead;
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
            let previous = std::mem::replace(&mut state.requested_through, cut.sequence);
            state.skipped.retain(|&sequence| sequence > stable);
            let finished = Vec::from_iter(
                state.skipped.extract_if(.., |&sequence| has_outcome(log, sequence)),
            );
            let skipped = Vec::from_iter(iter_uncertified(cut).filter(|&other| other > previous));
            let mut versions = list_last_versions(log, previous, cut.sequence);
            versions.extend(finished.iter().flat_map(|&sequence| iter_outputs(&log[sequence])));
            let inputs = skipped.iter().flat_map(|&sequence| log[sequence].iter_inputs());
            versions.extend(inputs.filter(|input| input.version > previous));
            state.skipped.extend(skipped);
            self.outputs.record_written_cut(context, cut.sequence);
            let first_id = self.inventory.allocate_job_id();
            self.write_versions(context, outbox, log, previous, cut, versions);
            self.write_ahead.open_cuts.push(OpenCut {
                jobs: first_id..self.inventory.allocate_job_id(),
                first_sequence: finished.first().copied().unwrap_or(previous.next()),
            });
        }
    }

    /// Once a cut is written, releases the outputs that precede its own and all later unwritten ones.
    /// Peers write at the same pace, and may still fetch the outputs of that cut itself.
    fn release_written_outputs(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        log: &RequestLog,
    ) {
        let WriteAhead { open_cuts, skipped, .. } = &mut self.write_ahead;
        let is_written = |cut: &OpenCut| self.sent_jobs.range(cut.jobs.clone()).next().is_none();
        // The first cuts have versions that only the missing workers had, so later ones pass them.
        let Some(index) = open_cuts.iter().rposition(is_written) else { return };
        let first_finished = skipped.iter().copied().find(|&sequence| has_outcome(log, sequence));
        let kept = open_cuts[index..].iter().map(|cut| cut.first_sequence).chain(first_finished);
        let last_released = Sequence(kept.min().expect("a cut is written").0 - 1);
        open_cuts.retain(|cut| !is_written(cut));
        self.outputs.release_through(context, outbox, last_released);
    }

    /// Sends the jobs of `cut`, for those of `versions` whose digests are trusted.
    fn write_versions(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        log: &RequestLog,
        previous: Sequence,
        cut: Position,
        versions: Vec<ObjectVersion>,
    ) {
        let mut changes = BTreeMap::<BucketId, BTreeSet<ObjectVersion>>::new();
        for key in versions {
            changes.entry(context.state.placement.get_bucket(key.object)).or_default().insert(key);
        }
        let span = Span { after: Some(previous), through: cut.sequence };
        for (bucket, versions) in changes {
            let owner = context.workers.get_owner(bucket);
            let Some(owner) = owner.filter(|_| self.writes_all_changes(context, bucket)) else {
                continue;
            };
            let find_entry = |key| log.find_entry(context, key);
            let entries: Vec<ObjectEntry> = versions.into_iter().filter_map(find_entry).collect();
            let job =
                Job { bucket, span, priority: PersistPriority::Maintainer, height: cut.height };
            self.inventory.record_holder(job, owner);
            let open = OpenJob { id: self.inventory.allocate_job_id(), owner, job };
            self.send_entries(context, outbox, open, entries, Some(log));
        }
    }
}

fn has_outcome(log: &RequestLog, sequence: Sequence) -> bool {
    log.get(sequence).is_some_and(|stored| stored.tally.get_trusted().is_some())
}

fn iter_outputs(stored: &StoredRequest) -> impl Iterator<Item = ObjectVersion> {
    let writes = stored.request.plan.iter_writes();
    let executed = writes.filter(|_| !stored.assignment.executors.is_empty());
    executed.map(|object| ObjectVersion { object, version: stored.sequence })
}

/// Lists the newest version of each object that the requests after `previous` through `last` write.
fn list_last_versions(log: &RequestLog, previous: Sequence, last: Sequence) -> Vec<ObjectVersion> {
    let requests = (previous.0 + 1..=last.0).filter_map(|sequence| log.get(Sequence(sequence)));
    let outputs = requests.flat_map(iter_outputs).map(|key| (key.object, key));
    let mut last_versions = BTreeMap::<ObjectId, _>::new();
    last_versions.extend(outputs);
    last_versions.into_values().collect()
}
