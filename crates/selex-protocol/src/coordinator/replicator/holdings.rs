//! Durability by bucket: what this replica holds, and what it may have lost with a worker.
//!
//! A replica that loses a worker is faulty only for the buckets for which a vote may have counted on
//! that worker. Each of them recovers as a whole replica does after a start.

use selex_types::{BucketId, BucketSet, Height, WorkerId};

use super::Replicator;
use crate::coordinator::Context;

impl Replicator {
    /// Lists the buckets for which a vote may count on `worker`.
    pub fn list_buckets_of_worker(&self, worker: WorkerId) -> BucketSet {
        self.inventory.list_held_buckets(worker)
    }

    /// Lists this replica's buckets whose writes lag, and those of `affected` that have not recovered
    /// since `start_height`.
    pub fn list_unrecovered_buckets(
        &self,
        context: &Context,
        affected: &BucketSet,
        start_height: Option<Height>,
    ) -> BucketSet {
        let maintained = &self.maintained[context.config.replica.index()];
        let complete_height = self.retention.get_complete_position().height;
        let is_unrecovered =
            |&bucket: &BucketId| match (maintained.contains(bucket), affected.contains(bucket)) {
                (true, true) => {
                    self.is_incomplete(bucket)
                        || start_height.is_none_or(|start| complete_height < start)
                }
                // Nothing is known of a bucket that is moving, but its former owner has it.
                (true, false) => {
                    self.is_incomplete(bucket)
                        && self.inventory.get_complete_through(bucket).is_some()
                }
                (false, true) => {
                    start_height.is_none_or(|start| !self.is_bucket_confirmed(start, bucket))
                }
                (false, false) => false,
            };
        context.state.placement.iter_buckets().filter(is_unrecovered).collect()
    }

    /// Lists the buckets of which this replica is no holder. A maintainer counts as one during a repair
    /// unless the bucket may be on a missing worker, since it otherwise verifies its disks after a start,
    /// or copies between its workers. `affected` is `None` if any bucket may be.
    pub fn list_absent_buckets(
        &self,
        context: &Context,
        affected: Option<&BucketSet>,
    ) -> BucketSet {
        let maintained = &self.maintained[context.config.replica.index()];
        let has_all_workers = context.has_all_workers();
        let is_absent = |&bucket: &BucketId| match maintained.contains(bucket) {
            true => {
                !has_all_workers
                    && affected.is_none_or(|affected| affected.contains(bucket))
                    && self.inventory.get_complete_through(bucket).is_none()
            }
            false => self.is_incomplete(bucket),
        };
        context.state.placement.iter_buckets().filter(is_absent).collect()
    }
}
