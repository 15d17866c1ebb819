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
    /// How long the claims of a bucket's holders may be missing before the next substitute copies its
    /// changes.
    pub substitution_delay: Duration,
    /// The delay while at most `max_prompt_copy_count` objects have changed.
    pub prompt_substitution_delay: Duration,
    pub max_prompt_copy_count: usize,
    /// Admission stops when all replicas together would need this long to execute again what no stable
    /// checkpoint covers, or when those requests take `max_stored_request_bytes` of memory.
    pub max_replay_time: Duration,
    pub max_stored_request_bytes: usize,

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
            substitution_delay: Duration::from_secs(4),
            prompt_substitution_delay: Duration::from_millis(400),
            max_prompt_copy_count: 256,
            max_replay_time: Duration::from_secs(60),
            max_stored_request_bytes: 3 << 30,

            // Workers
            worker_grace: Duration::from_secs(5),
        }
    }
}
