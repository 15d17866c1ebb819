//! Keeps checkpointed object versions on this replica's disks.
//!
//! It gives hold jobs to the workers, tells the checkpointer what a vote may claim, repairs what is
//! missing, and deletes what no checkpoint or lease needs.

mod holding;
mod holdings;
mod retention;

use selex_types::{BucketId, Height, LocalTime, ReplicaSet, WorkerId};

use super::Context;

pub(super) struct Replicator {
    holdings: holdings::Holdings,
    retention: retention::Retention,
    repairing: ReplicaSet,
}

impl Replicator {
    pub fn new(context: &Context) -> Self {
        Self {
            holdings: holdings::Holdings::new(context.config.parameters.bucket_count),
            retention: retention::Retention::new(context.state.base.clone()),
            repairing: ReplicaSet::EMPTY,
        }
    }

    /// Returns the replicas whose votes do not show all their buckets as complete.
    pub fn get_repairing(&self) -> ReplicaSet {
        self.repairing
    }

    pub fn add_worker(&mut self, worker: WorkerId) {
        self.holdings.add_worker(worker);
    }

    pub fn remove_worker(&mut self, worker: WorkerId) {
        self.holdings.remove_worker(worker);
    }

    /// Forgets what is known of a bucket that was damaged or has a new owner.
    pub fn invalidate_bucket(&mut self, bucket: BucketId) {
        self.holdings.invalidate_bucket(bucket);
    }

    /// Keeps the versions of the checkpoint at `height` on disk, if they are still there.
    pub fn lease_objects(&mut self, height: Height, now: LocalTime) -> bool {
        self.retention.lease_objects(height, now)
    }
}
