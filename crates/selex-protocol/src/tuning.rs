//! The local constants of the protocol.
//!
//! None of them may feed the checkpoint root, so replicas with different values stay consistent.
//! Constants that do are replicated parameters, or belong to the replicated state's module.

use std::time::Duration;

/// The timers, limits and budgets of one replica. The simulator varies them.
#[derive(Clone, Debug)]
pub struct Tuning {
    // Admission

    // Execution and failure detection
    /// The shortest wait for an executor's receipt. It grows with the cluster's observed latency.
    pub min_receipt_timeout: Duration,
    // Checkpoints, replication and state sync

    // Workers
    /// How long after its start a replica waits for its expected workers before it assigns buckets.
    pub worker_grace: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            // Admission

            // Execution and failure detection
            min_receipt_timeout: Duration::from_millis(80),
            // Checkpoints, replication and state sync

            // Workers
            worker_grace: Duration::from_secs(5),
        }
    }
}
