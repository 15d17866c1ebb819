//! Decides which requests are ordered, and when.
//!
//! It pools clients' requests, fills this replica's proposals, and judges other replicas' proposals.
//! It reads the [`RequestLog`](super::RequestLog) for the unfinished work, and never changes it.

mod planning;
mod pool;
mod prefetching;
mod proposing;
mod requests;
mod verification;

use std::sync::Arc;
use std::time::Duration;

use selex_service::Service;
use selex_types::Digest;

use super::ConnectionId;
pub use planning::DecodedBlock;
pub(super) use pool::Subscribers;
pub use proposing::LOADED_BLOCK_INTERVAL;
pub use verification::*;

pub(super) struct Admission {
    service: Arc<dyn Service>,
    pool: pool::Pool,
    pacing: proposing::Pacing,
    planned_blocks: planning::BlockCache,
}

impl Admission {
    pub fn new(service: Arc<dyn Service>) -> Self {
        Self {
            service,
            pool: pool::Pool::default(),
            pacing: proposing::Pacing::default(),
            planned_blocks: planning::BlockCache::default(),
        }
    }

    pub fn count_pooled_requests(&self) -> usize {
        self.pool.len()
    }

    /// Removes a request of a final block from the pool, and returns the connections that wait for it.
    pub fn remove_request(&mut self, digest: Digest) -> Subscribers {
        self.pool.remove(digest).map(|pooled| pooled.subscribers).unwrap_or_default()
    }

    /// Records a block that became final `delay` after its proposal, and added `cost_us` to the log.
    pub fn record_block(&mut self, delay: Duration, cost_us: u64) {
        self.pacing.record_block(delay, cost_us);
    }
}
