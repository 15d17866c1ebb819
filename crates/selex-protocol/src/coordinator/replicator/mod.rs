//! Keeps checkpointed object versions on this replica's disks.
//!
//! | Module | Job |
//! |---|---|
//! | `flush` | writes pending checkpoints, and tells the checkpointer what a vote may claim |
//! | `write_ahead` | writes changes while a bucket without a holder stops the checkpoints |
//! | `outputs` | which of the workers' outputs are released ahead of a stable checkpoint |
//! | `dispatch` | sends persist jobs to the workers, spread over time |
//! | `standby` | fills in outdated copies, and deletes them on a full disk |
//! | `repair` | fetches what is missing of the stable checkpoint, and releases buckets |
//! | `redundancy` | after a start, restores the copies that it may have lost as a substitute |
//! | `retention` | deletes what no checkpoint or lease needs |
//! | `scrubbing` | when the stored objects were last verified |
//! | `datasets` | which versions of datasets the workers keep |
//! | `holdings` | which buckets this replica holds, and which it may have lost |
//! | `inventory` | what is known to be on disk |

mod datasets;
mod dispatch;
mod flush;
mod holdings;
mod inventory;
mod outputs;
mod redundancy;
mod repair;
mod retention;
mod scrubbing;
mod standby;
mod write_ahead;

use std::collections::{BTreeMap, VecDeque};

use selex_types::{
    BucketId, BucketSet, DiskSpace, ExecutionMode, Height, LocalTime, PersistJobId, ReplicaId,
    ReplicaSet, Sequence, WorkerId,
};

use super::{Context, Outbox, RequestLog};
use inventory::Inventory;
pub(super) use scrubbing::ScrubTracker;

pub(super) struct Replicator {
    pub datasets: datasets::DatasetKeeper,
    inventory: Inventory,
    outdated_copies: standby::OutdatedCopies,
    pub retention: retention::Retention,
    redundancy: Option<redundancy::RedundancyCheck>,
    /// The buckets of each replica while none is demoted.
    maintained: Vec<BucketSet>,
    /// Replicas that have been demoted for so long that their substitutes keep their buckets.
    absent: ReplicaSet,
    flushes: BTreeMap<Height, flush::Flush>,
    write_ahead: write_ahead::WriteAhead,
    queued_jobs: VecDeque<dispatch::QueuedJob>,
    /// The jobs that workers have not finished, including those of invalidated buckets.
    sent_jobs: BTreeMap<PersistJobId, dispatch::OpenJob>,
    /// The workers may evict their outputs up to this checkpoint.
    released_height: Height,
    pub outputs: outputs::ReleasedOutputs,
    /// How much of its limit for unwritten outputs each worker uses.
    output_percents: BTreeMap<WorkerId, u16>,
    repair_queue: VecDeque<BucketId>,
    /// When the latest repair started.
    last_repair_at: LocalTime,
    stalled_repair_bytes: usize,
}

impl Replicator {
    pub fn new(context: &Context) -> Self {
        let (placement, stable) = (&context.state.placement, &context.state.base);
        let mut maintained = vec![BucketSet::default(); context.quorums.replica_count];
        for bucket in placement.iter_buckets() {
            for replica in placement.get_maintainers(bucket, ReplicaSet::EMPTY).iter() {
                maintained[replica.index()].insert(bucket);
            }
        }
        Self {
            datasets: datasets::DatasetKeeper::default(),
            inventory: Inventory::new(
                placement.bucket_count(),
                maintained[context.config.replica.index()].clone(),
                stable.position().sequence,
            ),
            outdated_copies: standby::OutdatedCopies::default(),
            retention: retention::Retention::new(stable.clone(), context.now),
            redundancy: None,
            maintained,
            absent: ReplicaSet::EMPTY,
            flushes: BTreeMap::new(),
            write_ahead: write_ahead::WriteAhead::default(),
            queued_jobs: VecDeque::new(),
            sent_jobs: BTreeMap::new(),
            released_height: Height(0),
            outputs: outputs::ReleasedOutputs::default(),
            output_percents: BTreeMap::new(),
            repair_queue: VecDeque::new(),
            last_repair_at: context.now,
            stalled_repair_bytes: 0,
        }
    }

    /// Returns how much of its limit the work that no stable checkpoint covers has reached: 1 at the
    /// limit on the time to execute it again, on the stored requests' bytes, or on a worker's outputs.
    /// The `session_bytes` of the unstable checkpoints share the limit of the stored requests.
    pub fn compute_backlog(
        &self,
        context: &Context,
        log: &RequestLog,
        session_bytes: usize,
    ) -> f64 {
        let (tuning, quorums) = (&context.config.tuning, context.quorums);
        let is_full = context.config.parameters.execution == ExecutionMode::Full;
        let executor_count = if is_full { quorums.replica_count } else { quorums.weak() };
        let thread_count = context.peers.get_median_thread_count() * quorums.replica_count as u64;
        // No checkpoint follows a blocked request, so this limit would only stop the other buckets.
        let replay_cost_us =
            log.stored_cost_us.saturating_sub(self.write_ahead.get_outage_cost_us());
        let replay_time_s =
            replay_cost_us as f64 / 1e6 * executor_count as f64 / thread_count as f64;
        let output_percent = self.output_percents.values().copied().max().unwrap_or(0);
        (replay_time_s / tuning.max_replay_time.as_secs_f64())
            .max((log.stored_bytes + session_bytes) as f64 / tuning.max_stored_request_bytes as f64)
            .max(f64::from(output_percent) / 100.0)
    }

    /// Returns the buckets of `replica` while none is demoted.
    pub fn get_maintained_buckets(&self, replica: ReplicaId) -> &BucketSet {
        &self.maintained[replica.index()]
    }

    pub fn has_full_disk(&self) -> bool {
        self.outdated_copies.get_least_disk_space() >= DiskSpace::Full
    }

    pub fn record_output_percent(&mut self, worker: WorkerId, percent: u16) {
        self.output_percents.insert(worker, percent);
    }

    pub fn record_disk_space(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        worker: WorkerId,
        space: DiskSpace,
    ) {
        self.outdated_copies.set_disk_space(context.now, worker, space);
        if context.has_state {
            self.outdated_copies.assign_buckets(context, outbox, &mut self.inventory);
        }
    }

    pub fn add_worker(&mut self, worker: WorkerId) {
        self.inventory.add_worker(worker);
    }

    pub fn remove_worker(&mut self, worker: WorkerId) {
        self.inventory.remove_worker(worker);
        self.outdated_copies.remove_worker(worker);
        self.retention.remove_worker(worker);
        self.datasets.remove_worker(worker);
        self.sent_jobs.retain(|_, sent| sent.owner != worker);
        self.output_percents.remove(&worker);
    }

    /// Forgets what is known of a bucket that was damaged or has a new owner.
    pub fn invalidate_bucket(&mut self, bucket: BucketId) {
        self.inventory.invalidate_bucket(bucket);
        self.outdated_copies.invalidate_bucket(bucket);
    }

    pub fn finish_job(&mut self, now: LocalTime, worker: WorkerId, id: PersistJobId) {
        self.sent_jobs.remove(&id);
        self.outdated_copies.finish_job(now, worker, id);
        if let Some(check) = self.redundancy.as_mut().filter(|_| self.inventory.is_open(id)) {
            check.finish_job(id);
        }
        self.inventory.finish_job(id);
    }

    /// Returns the last request of the oldest checkpoint that is leased, or still can be.
    pub fn get_pruned_sequence(&self) -> Sequence {
        self.retention.get_pruned_sequence()
    }

    /// Returns whether this replica writes every checkpoint of `bucket`, as a maintainer or a standby.
    fn writes_all_changes(&self, context: &Context, bucket: BucketId) -> bool {
        let (state, replica) = (&context.state, context.config.replica);
        self.is_kept(context, bucket)
            || (state
                .placement
                .get_maintainers(bucket, state.control.get_demoted())
                .contains(replica)
                && self.outdated_copies.is_filled(bucket))
    }

    /// Returns whether this replica keeps all of `bucket` current. A demoted replica goes on with its
    /// own buckets, so that its claims spare the substitutes and it has little to do on its return.
    fn is_kept(&self, context: &Context, bucket: BucketId) -> bool {
        let replica = context.config.replica;
        self.maintained[replica.index()].contains(bucket)
            || context.state.placement.get_maintainers(bucket, self.absent).contains(replica)
    }
}
