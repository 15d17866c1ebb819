//! Which versions of each bucket this replica is known to have on disk, and the jobs that add more.
//!
//! A job covers a span: the entries of one checkpoint that are newer than an earlier one. A bucket is
//! complete through a checkpoint once finished spans reach from the beginning to it without a gap,
//! and has the checkpoint's changes once they reach from the stable checkpoint to it.

use std::collections::BTreeMap;

use selex_types::{BucketId, BucketSet, Height, PersistJobId, PersistPriority, Sequence, WorkerId};

use crate::HashMap;

/// A disk that is this far behind gets no more of a bucket's checkpoints. Repair fills the gap.
pub(super) const MAX_JOBS_PER_BUCKET: usize = 32;

/// The entries at the checkpoint `through` whose versions are newer than `after`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Span {
    pub after: Option<Sequence>,
    pub through: Sequence,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Job {
    pub bucket: BucketId,
    pub span: Span,
    pub priority: PersistPriority,
    /// The checkpoint at `span.through`.
    pub height: Height,
}

/// A checkpoint's job that has ended, and what a vote may claim because of it.
#[derive(Debug)]
pub(super) struct ClosedJob {
    pub job: Job,
    pub holds_changes: bool,
    pub holds_all: bool,
}

#[derive(Clone, Default)]
struct Bucket {
    complete_through: Option<Sequence>,
    /// On disk, but separated from `complete_through` by a gap.
    detached: Option<Span>,
    /// The checkpoints' jobs in order of their start, each with its identifier until it is done.
    jobs: Vec<(Job, Option<PersistJobId>)>,
    /// The end of the latest of those jobs, open or closed.
    requested_through: Sequence,
    repair: Option<(Job, PersistJobId)>,
    /// Its part of [`Inventory::repair_bytes`].
    repair_bytes: usize,
    /// Workers that may have versions on disk, each with the last checkpoint that may count on
    /// them. That is unknown after the worker or the coordinator has started.
    holders: BTreeMap<WorkerId, Option<Height>>,
}

impl Bucket {
    /// Records a span that is on disk, and returns whether all of the bucket at its end now is.
    fn record_span(&mut self, span: Span) -> bool {
        if self.complete_through < span.after {
            self.detached = Some(match self.detached {
                Some(earlier) if (earlier.after..=Some(earlier.through)).contains(&span.after) => {
                    Span { after: earlier.after, through: earlier.through.max(span.through) }
                }
                _ => span,
            });
            return false;
        }
        // Being complete through a later checkpoint says nothing of the versions that it replaced.
        let holds_all = self.complete_through <= Some(span.through);
        self.complete_through = self.complete_through.max(Some(span.through));
        if let Some(later) = self.detached.take_if(|later| later.after <= self.complete_through) {
            self.complete_through = self.complete_through.max(Some(later.through));
        }
        holds_all
    }

    /// Closes the jobs that are done. One that continues an earlier job waits for it, unless the
    /// stable checkpoint has passed that one.
    fn close_jobs(&mut self, stable: Sequence, closed: &mut Vec<ClosedJob>) {
        let mut index = 0;
        while let Some(&(job, running)) = self.jobs.get(index) {
            if running.is_none() {
                self.jobs.remove(index);
                let holds_all = self.record_span(job.span);
                closed.push(ClosedJob { job, holds_changes: true, holds_all });
            } else if job.span.through > stable {
                return;
            } else {
                index += 1;
            }
        }
    }
}

pub(super) struct Inventory {
    buckets: Vec<Bucket>,
    /// This replica's buckets while none is demoted.
    maintained: BucketSet,
    /// How many of those have each value of `complete_through`.
    maintained_counts: BTreeMap<Option<Sequence>, usize>,
    /// The stable checkpoint.
    stable: Sequence,
    job_buckets: HashMap<PersistJobId, BucketId>,
    job_count: u64,
    /// What the open repairs count for against their limit.
    repair_bytes: usize,
    has_unknown_claims: bool,
    closed: Vec<ClosedJob>,
}

impl Inventory {
    pub fn new(bucket_count: u16, maintained: BucketSet, stable: Sequence) -> Self {
        Self {
            buckets: vec![Bucket::default(); bucket_count.into()],
            maintained_counts: BTreeMap::from([(None, maintained.count_members())]),
            maintained,
            stable,
            job_buckets: HashMap::default(),
            job_count: 0,
            repair_bytes: 0,
            has_unknown_claims: false,
            closed: Vec::new(),
        }
    }

    pub fn set_stable_sequence(&mut self, stable: Sequence) {
        self.stable = stable;
        for bucket in (0..self.buckets.len() as u16).map(BucketId) {
            let previous = self.get_complete_through(bucket);
            self.buckets[bucket.index()].close_jobs(stable, &mut self.closed);
            self.update_counts(bucket, previous);
        }
        self.maintained_counts.retain(|_, count| *count > 0);
    }

    /// Returns how many of this replica's own buckets are not complete through `sequence`.
    pub fn count_incomplete_buckets(&self, sequence: Sequence) -> usize {
        self.maintained_counts.range(..Some(sequence)).map(|(_, count)| count).sum()
    }

    /// Follows each change to a bucket, which was complete through `previous` before it.
    fn update_counts(&mut self, bucket: BucketId, previous: Option<Sequence>) {
        let current = self.get_complete_through(bucket);
        if current != previous && self.maintained.contains(bucket) {
            *self.maintained_counts.entry(previous).or_default() -= 1;
            *self.maintained_counts.entry(current).or_default() += 1;
        }
    }

    pub fn add_worker(&mut self, worker: WorkerId) {
        self.has_unknown_claims = true;
        for bucket in &mut self.buckets {
            bucket.holders.insert(worker, None);
        }
    }

    pub fn remove_worker(&mut self, worker: WorkerId) {
        for bucket in &mut self.buckets {
            bucket.holders.remove(&worker);
        }
    }

    /// Forgets what is known of a bucket that was damaged or has a new owner.
    pub fn invalidate_bucket(&mut self, bucket: BucketId) {
        let state = &mut self.buckets[bucket.index()];
        let holders = std::mem::take(&mut state.holders);
        let Bucket { jobs, repair, repair_bytes, complete_through, .. } =
            std::mem::replace(state, Bucket { holders, ..Bucket::default() });
        self.update_counts(bucket, complete_through);
        self.repair_bytes -= repair_bytes;
        for id in jobs.iter().filter_map(|(_, id)| *id).chain(repair.map(|(_, id)| id)) {
            self.job_buckets.remove(&id);
        }
        let abandon = |(job, _)| ClosedJob { job, holds_changes: false, holds_all: false };
        self.closed.extend(jobs.into_iter().map(abandon));
    }

    pub fn get_complete_through(&self, bucket: BucketId) -> Option<Sequence> {
        self.buckets[bucket.index()].complete_through
    }

    pub fn is_repairing(&self, bucket: BucketId) -> bool {
        self.buckets[bucket.index()].repair.is_some()
    }

    pub fn get_repair_bytes(&self) -> usize {
        self.repair_bytes
    }

    /// Counts `byte_count` for the open repair of `bucket`, until that ends.
    pub fn add_repair_bytes(&mut self, bucket: BucketId, byte_count: usize) {
        self.buckets[bucket.index()].repair_bytes += byte_count;
        self.repair_bytes += byte_count;
    }

    /// Returns whether a vote may count on `worker` for `bucket`.
    pub fn is_holder(&self, bucket: BucketId, worker: WorkerId) -> bool {
        self.buckets[bucket.index()].holders.contains_key(&worker)
    }

    /// Lists the buckets for which a vote may count on `worker`.
    pub fn list_held_buckets(&self, worker: WorkerId) -> BucketSet {
        let buckets = (0..self.buckets.len() as u16).map(BucketId);
        buckets.filter(|&bucket| self.is_holder(bucket, worker)).collect()
    }

    pub fn has_holders(&self, bucket: BucketId) -> bool {
        !self.buckets[bucket.index()].holders.is_empty()
    }

    pub fn is_open(&self, id: PersistJobId) -> bool {
        self.job_buckets.contains_key(&id)
    }

    /// Bounds the claims from before a start: none is later than the present `height`.
    pub fn bound_unknown_claims(&mut self, height: Height) {
        if !std::mem::take(&mut self.has_unknown_claims) {
            return;
        }
        for claim in self.buckets.iter_mut().flat_map(|bucket| bucket.holders.values_mut()) {
            claim.get_or_insert(height);
        }
    }

    /// Removes and returns the holders other than `kept` with no claim later than `height`.
    pub fn release_holders(
        &mut self,
        bucket: BucketId,
        height: Height,
        kept: Option<WorkerId>,
    ) -> Vec<WorkerId> {
        let holders = &mut self.buckets[bucket.index()].holders;
        let released = holders.extract_if(.., |&worker, claim| {
            Some(worker) != kept && claim.is_some_and(|claim| claim <= height)
        });
        released.map(|(worker, _)| worker).collect()
    }

    /// Returns what a job must add to the earlier ones for the changes of the checkpoint `through`,
    /// or `None` if the bucket has too many jobs.
    pub fn plan_span(&self, bucket: BucketId, through: Sequence) -> Option<Span> {
        let Bucket { jobs, requested_through, .. } = &self.buckets[bucket.index()];
        let after = if (self.stable..=through).contains(requested_through) {
            *requested_through
        } else {
            self.stable
        };
        (jobs.len() < MAX_JOBS_PER_BUCKET).then_some(Span { after: Some(after), through })
    }

    pub fn allocate_job_id(&mut self) -> PersistJobId {
        self.job_count += 1;
        PersistJobId(self.job_count)
    }

    /// Records that `worker` is going to write versions for `job`, so that a later release deletes them.
    pub fn record_holder(&mut self, job: Job, worker: WorkerId) {
        let holders = &mut self.buckets[job.bucket.index()].holders;
        let claim = holders.entry(worker).or_insert(Some(job.height));
        *claim = claim.map(|known| known.max(job.height));
    }

    /// Adds a job that `worker` is going to run. Votes up to its checkpoint may count on that worker.
    pub fn open_job(&mut self, job: Job, worker: WorkerId) -> PersistJobId {
        self.record_holder(job, worker);
        let (id, state) = (self.allocate_job_id(), &mut self.buckets[job.bucket.index()]);
        self.job_buckets.insert(id, job.bucket);
        if job.priority == PersistPriority::Repair {
            assert!(
                state.repair.replace((job, id)).is_none(),
                "bucket {} has two repairs",
                job.bucket
            );
        } else {
            state.jobs.push((job, Some(id)));
            state.requested_through = job.span.through;
        }
        id
    }

    /// Does nothing for a job of an invalidated bucket.
    pub fn finish_job(&mut self, id: PersistJobId) {
        let Some(bucket) = self.job_buckets.remove(&id) else { return };
        let state = &mut self.buckets[bucket.index()];
        let previous = state.complete_through;
        if let Some((job, _)) = state.repair.take_if(|(_, repair)| *repair == id) {
            self.repair_bytes -= std::mem::take(&mut state.repair_bytes);
            state.record_span(job.span);
        } else {
            state
                .jobs
                .iter_mut()
                .for_each(|(_, running)| _ = running.take_if(|running| *running == id));
            state.close_jobs(self.stable, &mut self.closed);
        }
        self.update_counts(bucket, previous);
    }

    pub fn take_closed_jobs(&mut self) -> Vec<ClosedJob> {
        std::mem::take(&mut self.closed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUCKET: BucketId = BucketId(1);

    fn create_inventory() -> Inventory {
        let mut maintained = BucketSet::default();
        maintained.insert(BUCKET);
        Inventory::new(2, maintained, Sequence(5))
    }

    /// Opens the job for the checkpoint at `sequence`, and returns it with the start of its span.
    fn open_job(inventory: &mut Inventory, sequence: u64) -> (PersistJobId, u64) {
        let span = inventory.plan_span(BUCKET, Sequence(sequence)).unwrap();
        let (priority, height) = (PersistPriority::Maintainer, Height(sequence));
        (
            inventory.open_job(Job { bucket: BUCKET, span, priority, height }, WorkerId(0)),
            span.after.unwrap().0,
        )
    }

    fn take_claimed_heights(inventory: &mut Inventory) -> Vec<u64> {
        let closed = inventory.take_closed_jobs().into_iter();
        closed.filter(|closed| closed.holds_changes).map(|closed| closed.job.height.0).collect()
    }

    #[test]
    fn job_that_continues_another_is_claimed_only_after_it() {
        let mut inventory = create_inventory();
        let [(first, 5), (second, 10)] =
            [10, 20].map(|sequence| open_job(&mut inventory, sequence))
        else {
            panic!("the second span does not continue the first");
        };
        inventory.finish_job(second);
        assert_eq!(take_claimed_heights(&mut inventory), [0; 0]);
        inventory.finish_job(first);
        assert_eq!(take_claimed_heights(&mut inventory), [10, 20]);
    }

    #[test]
    fn job_that_the_stable_checkpoint_has_passed_blocks_nothing() {
        let mut inventory = create_inventory();
        let [_, (second, _)] = [10, 20].map(|sequence| open_job(&mut inventory, sequence));
        inventory.finish_job(second);
        inventory.set_stable_sequence(Sequence(10));
        assert_eq!(take_claimed_heights(&mut inventory), [20]);
    }

    #[test]
    fn bucket_is_incomplete_until_its_repair_and_again_after_damage() {
        let mut inventory = create_inventory();
        let (changes, _) = open_job(&mut inventory, 10);
        inventory.finish_job(changes);
        assert_eq!(inventory.count_incomplete_buckets(Sequence(5)), 1);
        let span = Span { after: None, through: Sequence(5) };
        let repair =
            Job { bucket: BUCKET, span, priority: PersistPriority::Repair, height: Height(5) };
        let repair = inventory.open_job(repair, WorkerId(0));
        inventory.finish_job(repair);
        assert_eq!(
            [10, 11].map(|sequence| inventory.count_incomplete_buckets(Sequence(sequence))),
            [0, 1]
        );
        inventory.invalidate_bucket(BUCKET);
        assert_eq!(inventory.count_incomplete_buckets(Sequence(5)), 1);
    }

    #[test]
    fn span_starts_at_the_stable_checkpoint_after_damage_or_a_later_job() {
        let mut inventory = create_inventory();
        let (first, _) = open_job(&mut inventory, 20);
        assert_eq!(open_job(&mut inventory, 10).1, 5);
        inventory.invalidate_bucket(BUCKET);
        inventory.finish_job(first);
        assert_eq!(take_claimed_heights(&mut inventory), [0; 0]);
        assert_eq!(open_job(&mut inventory, 30).1, 5);
    }
}
