//! What admission may read. Only the [`OrderingHalf`](super::OrderingHalf) changes it.

use std::time::Duration;

use selex_types::{LocalTime, LogicVersion, Now, Quorums, Timestamp};

use crate::coordinator::CoordinatorConfig;
use crate::coordinator::exchange::Conditions;
use crate::coordinator::state::ReplicatedState;

pub(crate) struct Context {
    /// Its membership is that of the start.
    pub config: CoordinatorConfig,
    pub quorums: Quorums,
    /// The newest version that this build of the service implements.
    pub max_logic_version: LogicVersion,
    /// See [`Now::block`].
    pub block_clock: Timestamp,
    /// Monotonic, and without this replica's pauses.
    pub now: LocalTime,
    /// `false` from an empty disk until a checkpoint is installed; `state` is a placeholder.
    pub has_state: bool,
    pub is_voting: bool,
    /// See [`OrderingInput::OrderingDelay`](super::OrderingInput::OrderingDelay).
    pub ordering_delay: Duration,
    /// See [`OrderingInput::AcknowledgedTime`](super::OrderingInput::AcknowledgedTime).
    pub acknowledged_time: Timestamp,
    /// The last applied block was recent.
    pub is_caught_up: bool,
    /// No earlier release proposed a block with a start nonce, so none of its blocks follows one.
    pub has_applied_start_nonce: bool,
    pub state: ReplicatedState,
    /// The latest from the tracking half.
    pub conditions: Conditions,
}

impl Context {
    pub fn new(
        config: CoordinatorConfig,
        max_logic_version: LogicVersion,
        state: ReplicatedState,
        now: Now,
    ) -> Self {
        Self {
            quorums: config.membership.quorums(),
            config,
            max_logic_version,
            block_clock: now.block,
            now: now.local,
            has_state: true,
            is_voting: false,
            ordering_delay: Duration::ZERO,
            acknowledged_time: Timestamp(0),
            is_caught_up: false,
            has_applied_start_nonce: false,
            state,
            conditions: Conditions { median_thread_count: 1, ..Conditions::default() },
        }
    }

    pub fn get_now(&self) -> Now {
        Now { local: self.now, block: self.block_clock }
    }

    pub fn is_ready(&self) -> bool {
        self.is_voting && self.is_caught_up
    }
}
