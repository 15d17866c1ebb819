//! Lists the entries of persist jobs and sends them to the workers.
//!
//! All replicas build a checkpoint at the same moment. Its jobs are therefore spread over half of the
//! checkpoint interval, one worker after another, so that neither this thread nor all workers at once
//! have a burst of work. Each worker still gets few batches, and a batch shares its fetches' round
//! trip and its sync.

use std::sync::Arc;
use std::time::Duration;

use selex_types::{
    LocalTime, ObjectEntry, PersistJob, PersistJobId, PersistPriority, Snapshot, WorkerCommand,
    WorkerId, prefetch,
};

use super::Replicator;
use super::inventory::Job;
use crate::coordinator::{Context, Outbox, RequestLog};
use crate::worker::MIN_ENTRY_BYTES;

#[derive(Clone, Copy)]
pub(super) struct OpenJob {
    pub id: PersistJobId,
    pub owner: WorkerId,
    pub job: Job,
}

/// A job that is open in the inventory, and not yet sent.
pub(super) struct QueuedJob {
    open: OpenJob,
    snapshot: Arc<Snapshot>,
    due_at: LocalTime,
}

/// Lists the entries of `snapshot` that `job` covers.
pub(super) fn list_entries(Job { bucket, span, .. }: Job, snapshot: &Snapshot) -> Vec<ObjectEntry> {
    match span.after {
        Some(after) => (snapshot.iter_changes(bucket, after))
            .filter(|entry| entry.version <= span.through)
            .collect(),
        None => snapshot.iter_bucket(bucket).collect(),
    }
}

/// Returns what a worker counts for `entries` if it has to fetch them, or `max_bytes` if that is less.
pub(super) fn count_fetch_bytes(entries: &[ObjectEntry], max_bytes: usize) -> usize {
    let sizes = entries.iter().map(|entry| entry.size_class.get_byte_count() as usize);
    sizes.map(|byte_count| byte_count.max(MIN_ENTRY_BYTES)).sum::<usize>().min(max_bytes)
}

impl Replicator {
    /// Opens the jobs of the checkpoint `snapshot`, each on its worker.
    pub(super) fn queue_jobs(
        &mut self,
        context: &Context,
        snapshot: &Arc<Snapshot>,
        mut jobs: Vec<(WorkerId, Job)>,
    ) {
        // In the queue, a burst of checkpoints would take an unchanged bucket to its limit of jobs.
        let is_empty = |(_, job): &mut (_, Job)| {
            job.span.after.is_some_and(|after| !snapshot.has_changes(job.bucket, after))
        };
        for (owner, job) in jobs.extract_if(.., is_empty) {
            let id = self.inventory.open_job(job, owner);
            self.finish_job(context.now, owner, id);
        }
        jobs.sort_by_key(|(owner, _)| *owner);
        let interval =
            Duration::from_millis(context.config.parameters.checkpoint_interval_ms.into());
        let spacing = interval / 2 / jobs.len().max(1) as u32;
        for (index, (owner, job)) in (0..).zip(jobs) {
            let (id, due_at) = (self.inventory.open_job(job, owner), context.now + spacing * index);
            self.queued_jobs.push_back(QueuedJob {
                open: OpenJob { id, owner, job },
                snapshot: snapshot.clone(),
                due_at,
            });
        }
    }

    pub(super) fn send_due_jobs(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        log: &RequestLog,
    ) {
        while self.queued_jobs.front().is_some_and(|queued| queued.due_at <= context.now) {
            let mut entry_count = 0;
            while entry_count < context.config.tuning.persist_batch_entry_count
                && let Some(queued) = self.queued_jobs.pop_front()
            {
                entry_count += self.send_queued_job(context, outbox, queued, Some(log));
            }
        }
    }

    /// Sends the jobs up to the stable checkpoint, which must precede the commands that supersede or
    /// release their versions.
    pub(super) fn send_overdue_jobs(&mut self, context: &Context, outbox: &mut Outbox) {
        let height = context.state.base.position().height;
        let last = self.queued_jobs.iter().rposition(|queued| queued.open.job.height <= height);
        let overdue: Vec<_> = self.queued_jobs.drain(..last.map_or(0, |last| last + 1)).collect();
        for queued in overdue {
            self.send_queued_job(context, outbox, queued, None);
        }
    }

    /// Does nothing if the job's bucket has been invalidated.
    fn send_queued_job(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        QueuedJob { open, snapshot, .. }: QueuedJob,
        log: Option<&RequestLog>,
    ) -> usize {
        match self.inventory.is_open(open.id) {
            true => {
                self.send_entries(context, outbox, open, list_entries(open.job, &snapshot), log)
            }
            false => 0,
        }
    }

    /// Returns the count of `entries`. `log` has the producers of versions after the stable checkpoint.
    pub(super) fn send_entries(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        open: OpenJob,
        entries: Vec<ObjectEntry>,
        log: Option<&RequestLog>,
    ) -> usize {
        let OpenJob { id, owner, job: Job { bucket, priority, .. } } = open;
        let find_tally = |entry: &ObjectEntry| Some(&log?.get(entry.version)?.tally);
        entries.iter().filter_map(find_tally).for_each(prefetch);
        let add_producers = |entry| {
            (entry, find_tally(&entry).map_or(Vec::new(), |it| it.get_producers().to_vec()))
        };
        let entries: Vec<_> = entries.into_iter().map(add_producers).collect();
        let entry_count = entries.len();
        if entries.is_empty() {
            self.finish_job(context.now, owner, id);
        } else {
            let verifies_stored_pages = priority != PersistPriority::Standby
                && !self.maintained[context.config.replica.index()].contains(bucket);
            self.sent_jobs.insert(id, open);
            let job = PersistJob { id, priority, verifies_stored_pages, entries };
            outbox.send_to_worker(owner, WorkerCommand::Persist(job));
        }
        entry_count
    }
}

#[cfg(test)]
mod tests {
    use selex_types::{BucketId, Height};

    use super::*;
    use crate::coordinator::replicator::inventory::Span;
    use crate::coordinator::testing::create_context;

    #[test]
    fn unchanged_bucket_is_claimed_whole_for_each_checkpoint_of_a_burst() {
        let (context, bucket, owner) = (create_context(1), BucketId(0), WorkerId(0));
        let (mut replicator, snapshot) = (Replicator::new(&context), &context.state.base);
        let through = snapshot.position().sequence;
        let (span, priority) = (Span { after: None, through }, PersistPriority::Repair);
        let repair = Job { bucket, span, priority, height: Height(0) };
        let id = replicator.inventory.open_job(repair, owner);
        replicator.finish_job(context.now, owner, id);
        for height in (1..=100).map(Height) {
            let span = replicator.inventory.plan_span(bucket, through).expect("below the limit");
            let job = Job { bucket, span, priority: PersistPriority::Maintainer, height };
            replicator.queue_jobs(&context, snapshot, vec![(owner, job)]);
        }
        let closed_jobs = replicator.inventory.take_closed_jobs();
        assert_eq!(closed_jobs.iter().filter(|closed| closed.holds_all).count(), 100);
    }
}
