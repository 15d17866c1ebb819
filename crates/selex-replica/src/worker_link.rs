//! The reliable link between a coordinator and a separate worker process.
//!
//! The worker dials its replica's peer address and sends its `WorkerInfo`. After that, each frame
//! is a list of `WorkerCommand`s in one direction, or of `WorkerEvent`s in the other. The worker
//! also sends an empty list at every [`HEARTBEAT_INTERVAL`].

use std::time::Duration;

use borsh::BorshSerialize;
pub(crate) use selex_protocol::coordinator::HEARTBEAT_INTERVAL;
use selex_transport::{FrameSender, Limits, Priority, SendError};
use selex_types::encode;
use tokio::time::{Interval, MissedTickBehavior};

pub(crate) const LIMITS: Limits = Limits::new(128 << 20, 256 << 20);
const MAX_BATCH_LENGTH: usize = 256;

pub(crate) fn send_batch<T: BorshSerialize>(
    sender: &FrameSender,
    batch: &[T],
    priority: Priority,
) -> Result<(), SendError> {
    let mut chunks = batch.chunks(MAX_BATCH_LENGTH);
    chunks.try_for_each(|chunk| sender.send(encode(chunk), priority))
}

/// Returns a timer that ticks once after a pause of the process, however long that was.
pub(crate) fn create_timer(period: Duration) -> Interval {
    let mut timer = tokio::time::interval(period);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    timer
}
