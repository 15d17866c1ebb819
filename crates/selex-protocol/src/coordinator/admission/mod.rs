//! Decides which requests are ordered, and when.
//!
//! It pools clients' requests, fills this replica's proposals, and judges other replicas' proposals.
//! It reads the [`RequestLog`](super::RequestLog) for the unfinished work, and never changes it.

mod cost;
mod planning;
mod pool;
mod prefetching;
mod proposing;
mod requests;
mod shedding;
mod verification;

use std::sync::Arc;
use std::time::Duration;

use selex_service::Service;
use selex_types::{ClientId, Digest, LocalTime, Stage};

use super::{Context, Outbox};
pub use planning::DecodedBlock;
pub(super) use pool::Subscribers;
pub use proposing::LOADED_BLOCK_INTERVAL;
pub use verification::*;

pub(super) struct Admission {
    service: Arc<dyn Service>,
    pool: pool::Pool,
    expiry_scanned_at: LocalTime,
    costs: cost::CostModel,
    forbidden_request_limits: shedding::ForbiddenRequestLimits,
    pacing: proposing::Pacing,
    planned_blocks: planning::BlockCache,
}

impl Admission {
    pub fn new(service: Arc<dyn Service>) -> Self {
        Self {
            service,
            pool: pool::Pool::default(),
            expiry_scanned_at: LocalTime::default(),
            costs: cost::CostModel::default(),
            forbidden_request_limits: Default::default(),
            pacing: proposing::Pacing::default(),
            planned_blocks: planning::BlockCache::default(),
        }
    }

    pub fn count_pooled_requests(&self) -> usize {
        self.pool.len()
    }

    /// Removes an ordered request from the pool, and returns the connections that wait for it.
    pub fn remove_request(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        digest: Digest,
    ) -> Subscribers {
        let Some(pooled) = self.pool.remove(digest) else { return Subscribers::default() };
        let block_age = context.block_clock.duration_since(context.state.position.time);
        let wait = context.now.duration_since(pooled.arrived_at).saturating_sub(block_age);
        outbox.stages.record_duration(Stage::Pool, wait);
        pooled.subscribers
    }

    /// Records what this replica's execution of one of `client`'s requests cost.
    pub fn record_execution(&mut self, client: ClientId, declared_us: u32, measured_us: u64) {
        self.costs.record_execution(client, declared_us, measured_us);
    }

    /// Records a block that became final `delay` after its proposal, and added `cost_us` to the log.
    pub fn record_block(&mut self, delay: Duration, cost_us: u64) {
        self.pacing.record_block(delay, cost_us);
    }
}
