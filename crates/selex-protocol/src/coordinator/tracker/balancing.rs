//! What a proposer tells the selector about the replicas' load.
//!
//! The receipts that a replica still owes show a change of its load at once. But they also count
//! tasks and receipts in transit, so a replica with a longer round trip would look busier. Their
//! mean is therefore replaced by the mean work inside the replica's workers, from its heartbeats.

use selex_types::{ExecutionUsage, LocalTime, ReplicaId};

use super::idle_capacity::{IdleCapacity, RecentTasks};
use super::{RequestLog, RequestTracker};
use crate::coordinator::Context;
use crate::coordinator::state::AVOID_REPLICA;

/// A load correction takes effect a block or two later, so a full one would overshoot.
const CORRECTION_DAMPING: f64 = 2.0;
/// The time constant of the means. It is long beside the age of a heartbeat.
const AVERAGING_TIME_US: f64 = 1e6;

/// Exponential moving averages over time.
pub(super) struct MeanLoads {
    /// For each replica, the cost of the requests for which its receipt is expected.
    expected_costs_us: Vec<f64>,
    /// The cost of the tasks inside this replica's workers.
    own_load_us: f64,
    pub tasks: RecentTasks,
    updated_at: LocalTime,
}

impl MeanLoads {
    pub fn new(context: &Context) -> Self {
        let expected_costs_us = vec![0.0; context.quorums.replica_count];
        Self {
            expected_costs_us,
            own_load_us: 0.0,
            tasks: RecentTasks::default(),
            updated_at: context.now,
        }
    }

    /// Adds a finished task of `cost_us`, for the time that it spent in its worker.
    pub fn record_execution(&mut self, cost_us: u64, usage: ExecutionUsage) {
        let times_us = [usage.input_wait_us, usage.queue_wait_us, usage.cpu_us].map(f64::from);
        let weight = (times_us.iter().sum::<f64>() / AVERAGING_TIME_US).min(1.0);
        self.own_load_us += cost_us as f64 * weight;
    }

    pub fn handle_tick(&mut self, context: &Context, log: &RequestLog) {
        let elapsed = context.now.duration_since(self.updated_at);
        let weight = (elapsed.as_micros() as f64 / AVERAGING_TIME_US).min(1.0);
        self.updated_at = context.now;
        self.own_load_us *= 1.0 - weight;
        self.tasks.decay_sums(1.0 - weight);
        for (replica, mean_us) in context.quorums.all().iter().zip(&mut self.expected_costs_us) {
            *mean_us += (log.get_expected_cost_us(replica) as f64 - *mean_us) * weight;
        }
    }
}

impl RequestTracker {
    /// Returns this replica's [`selex_types::Heartbeat::load_us`].
    pub fn get_mean_load_us(&self) -> u32 {
        self.mean_loads.own_load_us as u32
    }

    pub fn compute_idle_capacity(&self, context: &Context) -> Option<IdleCapacity> {
        self.mean_loads.tasks.compute_idle_capacity(context, AVERAGING_TIME_US)
    }

    /// Compares the work inside each replica's workers with the selector's account of it.
    pub fn compute_load_corrections(&self, context: &Context) -> Vec<i32> {
        let (control, suspicion) = (&context.state.control, &context.suspicion);
        let compute_error_us = |replica: ReplicaId| {
            let change_us = self.log.get_expected_cost_us(replica) as f64
                - self.mean_loads.expected_costs_us[replica.index()];
            let load_us = f64::from(context.peers.get_heartbeat(replica).load_us) + change_us;
            load_us - control.replicas[replica.index()].excess_load_us as f64
        };
        // This replica's own receipts arrive sooner than the others', so they do not compare.
        let observed =
            context.get_peer_ids().difference(control.get_demoted().union(suspicion.suspected));
        // With the median as the reference, a false heartbeat changes only its sender's correction.
        let mut errors_us: Vec<_> = observed.iter().map(compute_error_us).collect();
        errors_us.sort_unstable_by(f64::total_cmp);
        let median_us = errors_us.get(errors_us.len() / 2).copied().unwrap_or(0.0);
        let compute_correction = |replica: ReplicaId| match replica {
            _ if suspicion.avoided.contains(replica) => AVOID_REPLICA,
            _ if replica == context.config.replica && context.declines_tasks() => AVOID_REPLICA,
            _ if observed.contains(replica) => {
                let correction_us = (compute_error_us(replica) - median_us) / CORRECTION_DAMPING;
                (correction_us as i32).min(AVOID_REPLICA - 1)
            }
            _ => 0,
        };
        context.quorums.all().iter().map(compute_correction).collect()
    }
}
