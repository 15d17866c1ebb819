//! Byzantine fault-tolerant ordering of opaque payloads, on the Simplex engine of
//! commonware-consensus.
//!
//! [`Agreement::open`] recovers a replica from its log, and [`Agreement::run`] runs it as one task
//! over the caller's [`Network`] and [`Application`]. A [`Handle`] feeds and controls it.
//!
//! While at most f of the n = 3f + 1 replicas are faulty, all correct replicas deliver the same
//! blocks in the same order, and each block is on the disks of a quorum before it is final.

mod block;
mod block_clock;
mod block_store;
mod chain;
mod compression;
mod config;
mod driver;
mod engine;
mod epochs;
mod equivocation;
mod error;
mod fetcher;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod handle;
mod interface;
mod leader;
mod log;
mod mailbox;
mod node;
mod outbox;
mod rejoin;
#[cfg(test)]
mod tests;
mod wire;

pub use block_clock::{BlockClockReading, MAX_BLOCK_TIME_LAG, MAX_BLOCK_TIME_LEAD};
pub use config::{BlockId, Config, Timeouts};
pub use driver::Agreement;
pub use error::Error;
pub use handle::{Handle, Status};
pub use interface::{Application, BatchCopies, Network, Verdict};
pub use log::{LogScrubber, check_log_owner, read_longest_chains};
pub use mailbox::PEER_QUEUE_BYTES;
pub use node::BAN_DURATION;

/// The state machine under [`Agreement`], for a simulation that supplies its own time, network and
/// disk.
pub mod state_machine {
    pub use crate::handle::Command;
    pub use crate::log::{MemoryFiles, Segments, Write};
    pub use crate::node::{Action, Node};
}

/// The largest number of delivered blocks that are not acknowledged.
pub const DELIVERY_WINDOW: u64 = 256;
