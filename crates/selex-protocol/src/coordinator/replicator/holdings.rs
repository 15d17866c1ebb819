//! Which versions of each bucket this replica is known to have on disk.
//!
//! A hold job covers the entries of one checkpoint that are newer than an earlier one. A bucket is
//! complete through a sequence once such spans reach from the beginning to it without a gap.

use std::collections::{BTreeMap, VecDeque};

use selex_types::{BucketId, Height, HoldJobId, Sequence, WorkerId};

use crate::coordinator::checkpointer::RoundId;

/// The entries at the checkpoint `through` whose versions are newer than `after`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Span {
    pub after: Option<Sequence>,
    pub through: Sequence,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct OpenJob {
    pub bucket: BucketId,
    pub span: Span,
    /// The checkpoint that waits for the job, or `None` for a repair.
    pub round: Option<RoundId>,
}

#[derive(Clone, Default)]
struct Bucket {
    complete_through: Option<Sequence>,
    /// Held, but separated from `complete_through` by a gap.
    detached: Option<Span>,
    /// Workers that may have versions on disk, each with the last checkpoint that may count on
    /// them. That is unknown after the worker or the coordinator has started.
    holders: BTreeMap<WorkerId, Option<Height>>,
    is_repairing: bool,
}

pub(super) struct Holdings {
    buckets: Vec<Bucket>,
    jobs: BTreeMap<HoldJobId, OpenJob>,
    job_count: u64,
    pub repair_queue: VecDeque<BucketId>,
    repair_count: usize,
}

impl Holdings {
    pub fn new(bucket_count: u16) -> Self {
        Self {
            buckets: vec![Bucket::default(); bucket_count.into()],
            jobs: BTreeMap::new(),
            job_count: 0,
            repair_queue: VecDeque::new(),
            repair_count: 0,
        }
    }

    pub fn add_worker(&mut self, worker: WorkerId) {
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
        self.jobs.retain(|_, job| job.bucket != bucket);
        self.end_repair(bucket);
        let state = &mut self.buckets[bucket.index()];
        (state.complete_through, state.detached) = (None, None);
    }

    pub fn get_complete_through(&self, bucket: BucketId) -> Option<Sequence> {
        self.buckets[bucket.index()].complete_through
    }

    pub fn is_repairing(&self, bucket: BucketId) -> bool {
        self.buckets[bucket.index()].is_repairing
    }

    pub fn get_repair_count(&self) -> usize {
        self.repair_count
    }

    pub fn iter_holders(&self, bucket: BucketId) -> impl Iterator<Item = WorkerId> + '_ {
        self.buckets[bucket.index()].holders.keys().copied()
    }

    /// Records that votes up to the checkpoint at `height` may count on `worker` for `bucket`.
    pub fn record_claim(&mut self, bucket: BucketId, worker: WorkerId, height: Height) {
        let claim = self.buckets[bucket.index()].holders.entry(worker).or_insert(Some(height));
        *claim = claim.map(|known| known.max(height));
    }

    /// Bounds the claims from before a start: none is later than the present `height`.
    pub fn bound_unknown_claims(&mut self, height: Height) {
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

    pub fn open_job(&mut self, job: OpenJob) -> HoldJobId {
        if job.round.is_none() {
            self.buckets[job.bucket.index()].is_repairing = true;
            self.repair_count += 1;
        }
        self.job_count += 1;
        self.jobs.insert(HoldJobId(self.job_count), job);
        HoldJobId(self.job_count)
    }

    pub fn close_job(&mut self, id: HoldJobId) -> Option<OpenJob> {
        let job = self.jobs.remove(&id)?;
        if job.round.is_none() {
            self.end_repair(job.bucket);
        }
        Some(job)
    }

    /// Records a held span, and returns whether all of the bucket at `span.through` is now held.
    pub fn record_span(&mut self, bucket: BucketId, span: Span) -> bool {
        let state = &mut self.buckets[bucket.index()];
        if state.complete_through < span.after {
            state.detached = Some(match state.detached {
                Some(earlier) if (earlier.after..=Some(earlier.through)).contains(&span.after) => {
                    Span { after: earlier.after, through: earlier.through.max(span.through) }
                }
                _ => span,
            });
            return false;
        }
        // Being complete through a later checkpoint says nothing of the versions that it replaced.
        let holds_all = state.complete_through <= Some(span.through);
        state.complete_through = state.complete_through.max(Some(span.through));
        if let Some(later) = state.detached.take_if(|later| later.after <= state.complete_through) {
            state.complete_through = state.complete_through.max(Some(later.through));
        }
        holds_all
    }

    fn end_repair(&mut self, bucket: BucketId) {
        let was_repairing = std::mem::take(&mut self.buckets[bucket.index()].is_repairing);
        self.repair_count -= usize::from(was_repairing);
    }
}
