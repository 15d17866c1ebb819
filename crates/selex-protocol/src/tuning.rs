//! The local constants of the protocol.
//!
//! None of them may feed the checkpoint root, so replicas with different values stay consistent.
//! Constants that do are replicated parameters, or belong to the replicated state's module.

use std::time::Duration;

use crate::worker::WorkerConfig;

/// The timers, limits and budgets of one replica. The simulator varies them.
#[derive(Clone, Debug)]
pub struct Tuning {
    // Admission
    /// The uncertified work that keeps every executor busy, besides that which covers the delays
    /// of ordering.
    pub window: Duration,
    /// The same for a heavy client's requests, and for those with a low priority. Each is about the
    /// delay that they add to other requests.
    pub heavy_client_window: Duration,
    pub low_priority_window: Duration,
    /// With an embedded worker, the block interval grows with the load. Otherwise it is fixed.
    pub shares_cores_with_worker: bool,

    // Replies
    /// With more clients, an entry replica relays their replies, which takes about 3 ms longer. The writes to
    /// a connection are paced, so direct replies to this many take at most about 10,000 packets per second.
    pub max_direct_client_count: usize,

    // Execution and failure detection
    /// The shortest wait for an executor's receipt after a request's first one, until a substitute
    /// executes regardless of the hedge budget. It grows with the hedge delay.
    pub min_receipt_timeout: Duration,
    /// The lower limit of the hedge delay, which follows the observed lag between receipts. A receipt
    /// can wait 10 ms for other traffic, so a lower limit hedges the requests of an idle cluster.
    pub min_hedge_delay: Duration,
    /// The lower limit while requests are ordered in every tick, so that votes carry the receipts.
    pub min_busy_hedge_delay: Duration,
    /// Its upper limit.
    pub max_hedge_delay: Duration,
    /// The most that hedges add to a busy replica's assigned work. Idle threads add more. 0 turns them off.
    pub hedge_percent: u64,
    /// The hedges that each thread may save up, which must cover one stall of a peer.
    pub hedge_burst: Duration,
    /// A worker with more pending work per thread does not hedge, since it would not be faster.
    /// The limit is higher while the replica has idle threads.
    pub max_hedge_queue: Duration,
    /// The work that each thread may have pending as a substitute after timeouts. A worker whose
    /// tasks wait longer for a core substitutes for late executors only within `hedge_percent`.
    pub max_substitute_queue: Duration,
    /// Cheaper requests are not executed before their block is final, since that would save little
    /// and doubles the messages to the worker. `Duration::MAX` turns speculation off.
    pub min_speculation_cost: Duration,
    /// Nor are those whose worker has more pending work per thread, and would not start them anyway.
    pub max_speculation_queue: Duration,
    /// A replica that has not been ready for this long gets no requests.
    pub suspicion_silence: Duration,
    /// A replica that has not been ready for this long is reported for demotion.
    pub demotion_silence: Duration,
    // Checkpoints, replication and state sync
    /// How long the claims of a bucket's holders may be missing before the next substitute copies its
    /// changes.
    pub substitution_delay: Duration,
    /// The delay while at most `max_prompt_copy_count` objects have changed.
    pub prompt_substitution_delay: Duration,
    pub max_prompt_copy_count: usize,
    /// Once a checkpoint's job is due, the following ones are sent with it until they have this many
    /// entries. Must be positive.
    pub persist_batch_entry_count: usize,
    /// Admission stops when all replicas together would need this long to execute again what no stable
    /// checkpoint covers, or when those requests take `max_stored_request_bytes` of memory.
    pub max_replay_time: Duration,
    pub max_stored_request_bytes: usize,
    /// The highest rate at which the coordinator fetches missing history.
    pub history_repair_bytes_per_second: u64,

    // Workers
    /// How long after its start a replica waits for its expected workers before it assigns buckets.
    pub worker_grace: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            // Admission
            window: Duration::from_millis(60),
            heavy_client_window: Duration::from_millis(4),
            low_priority_window: Duration::from_millis(14),

            // Replies
            max_direct_client_count: 32,

            // Execution and failure detection
            shares_cores_with_worker: true,
            min_receipt_timeout: Duration::from_millis(80),
            min_hedge_delay: Duration::from_millis(12),
            min_busy_hedge_delay: Duration::from_millis(6),
            max_hedge_delay: Duration::from_millis(1250),
            hedge_percent: 4,
            hedge_burst: Duration::from_millis(80),
            max_hedge_queue: Duration::from_millis(10),
            max_substitute_queue: Duration::from_millis(50),
            min_speculation_cost: Duration::from_micros(500),
            max_speculation_queue: Duration::from_millis(25),
            suspicion_silence: Duration::from_millis(300),
            demotion_silence: Duration::from_secs(2),
            // Checkpoints, replication and state sync
            substitution_delay: Duration::from_secs(4),
            prompt_substitution_delay: Duration::from_millis(400),
            max_prompt_copy_count: 256,
            persist_batch_entry_count: 1024,
            max_replay_time: Duration::from_secs(60),
            max_stored_request_bytes: 5 << 30,
            history_repair_bytes_per_second: WorkerConfig::DEFAULT_REPAIR_BYTES_PER_SECOND,

            // Workers
            worker_grace: Duration::from_secs(5),
        }
    }
}
