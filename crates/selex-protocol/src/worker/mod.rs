//! The worker.

#![allow(dead_code)]

mod interface;

pub use interface::*;
use selex_types::{Timestamp, WorkerCounters};

/// Give it any number of inputs with [`Worker::handle`], then call [`Worker::poll_actions`]. Also
/// call that at [`Worker::get_deadline`].
pub struct Worker {
    config: WorkerConfig,
}

impl Worker {
    pub fn new(config: WorkerConfig) -> Self {
        Self { config }
    }

    pub fn handle(&mut self, _now: Timestamp, _input: Input) {}

    /// Handles the timeouts up to `now`, starts the work that can start, and appends all actions.
    pub fn poll_actions(&mut self, _now: Timestamp, _actions: &mut Vec<Action>) {}

    /// Returns when to call [`Worker::poll_actions`] if no input arrives first.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        None
    }

    /// Returns the counters, except the bytes sent and written, which the driver knows.
    pub fn get_counters(&self) -> WorkerCounters {
        WorkerCounters::default()
    }
}
