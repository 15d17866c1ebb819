//! What a proposer tells the selector about the replicas' load.

use selex_types::ReplicaId;

use super::RequestLog;
use crate::coordinator::Context;
use crate::coordinator::state::AVOID_REPLICA;

/// A load correction takes effect a block or two later, so a full one would overshoot.
const CORRECTION_DAMPING: i64 = 2;

impl RequestLog {
    /// Compares the work that each replica has not finished with the selector's account of it.
    pub fn compute_load_corrections(&self, context: &Context) -> Vec<i32> {
        let (control, suspicion) = (&context.state.control, &context.suspicion);
        let compute_error_us = |replica: ReplicaId| {
            let assigned_us = control.replicas[replica.index()].excess_load_us;
            self.get_expected_cost_us(replica) as i64 - assigned_us as i64
        };
        // This replica's own receipts arrive sooner than the others', so they do not compare.
        let observed =
            context.get_peer_ids().difference(control.get_demoted().union(suspicion.suspected));
        let total_us: i64 = observed.iter().map(compute_error_us).sum();
        let mean_us = total_us / observed.len().max(1) as i64;
        let compute_correction = |replica: ReplicaId| match replica {
            _ if suspicion.avoided.contains(replica) => AVOID_REPLICA,
            _ if observed.contains(replica) => {
                ((compute_error_us(replica) - mean_us) / CORRECTION_DAMPING) as i32
            }
            _ => 0,
        };
        context.quorums.all().iter().map(compute_correction).collect()
    }
}
