//! What a request costs the cluster: the time for which it occupies its scarcest resource.
//!
//! The executors spend its cost, which all of their threads share. Every coordinator handles all of
//! its bytes. The estimates here are local, so they steer only this replica's pool and proposals.

use std::time::Duration;

use selex_types::{ClientId, ExecutionMode};

use super::Charge;
use crate::RandomHashMap;
use crate::coordinator::Context;

/// The coordinators' time for each byte of [`Charge::byte_count`], which has a fixed part too.
const ORDERING_NS_PER_BYTE: u64 = 8;
/// The weight of the latest execution in a client's averages.
const SAMPLE_WEIGHT: f64 = 1.0 / 16.0;

#[derive(Default)]
pub(super) struct CostModel {
    /// The cost that the cluster executes per unit of time: its threads, divided by the executions
    /// of each request.
    capacity: f64,
    clients: RandomHashMap<ClientId, MeanCosts>,
}

/// Moving averages over this replica's executions of one client's requests.
#[derive(Default)]
struct MeanCosts {
    declared_us: f64,
    measured_us: f64,
}

impl CostModel {
    pub fn update_capacity(&mut self, context: &Context) {
        let quorums = context.quorums;
        let active_count = quorums.replica_count - context.state.control.get_demoted().len();
        let parallelism = match context.config.parameters.execution {
            ExecutionMode::Full => 1.0,
            _ => active_count as f64 / quorums.weak() as f64,
        };
        self.capacity = parallelism * context.peers.get_median_thread_count() as f64;
    }

    /// Returns the cost of the requests that the cluster can execute in `duration`.
    pub fn compute_capacity_us(&self, duration: Duration) -> u64 {
        (duration.as_micros() as f64 * self.capacity) as u64
    }

    pub fn record_execution(&mut self, client: ClientId, declared_us: u32, measured_us: u64) {
        let means = self.clients.entry(client).or_default();
        means.declared_us += (f64::from(declared_us) - means.declared_us) * SAMPLE_WEIGHT;
        means.measured_us += (measured_us as f64 - means.measured_us) * SAMPLE_WEIGHT;
    }

    /// Returns the declared cost, raised by as much as the client's recent requests exceeded
    /// theirs. So a service's low estimate gives no client free work.
    pub fn estimate_cost_us(&self, client: ClientId, charge: Charge) -> u64 {
        let means = self.clients.get(&client);
        let factor = means.map_or(1.0, |means| means.measured_us / means.declared_us);
        (f64::from(charge.cost_us) * factor.max(1.0)) as u64
    }

    /// Returns the share of the whole cluster's time that a request takes, in nanoseconds.
    pub fn estimate_time_ns(&self, client: ClientId, charge: Charge) -> u64 {
        let cost_ns = self.estimate_cost_us(client, charge) as f64 * 1e3;
        let execution_ns = (cost_ns / self.capacity.max(1.0)) as u64;
        execution_ns.max(u64::from(charge.byte_count) * ORDERING_NS_PER_BYTE)
    }
}
