//! Whole clusters on a paused tokio clock, with a simulated network and disks. A seed determines a
//! run. Every test checks throughout that the replicas deliver one order, and that no correct
//! replica signs conflicting votes.

mod application;
mod chain;
mod clocks;
mod cluster;
mod delayed_votes;
mod dependencies;
pub mod disk;
mod leaders;
mod membership;
mod network;
mod ordering;
mod random_faults;
mod restarts;

use std::time::Duration;

use bytes::Bytes;

/// The payload with which an application makes its replica propose the parent again, as a faulty one can.
pub const REPEAT_PARENT: Bytes = Bytes::from_static(b"repeat the parent");

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}
