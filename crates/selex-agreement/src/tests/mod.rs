//! Whole clusters on a paused tokio clock, with a simulated network and disks. A seed determines a
//! run. Every test checks throughout that the replicas deliver one order, and that no correct
//! replica signs conflicting votes.

mod application;
mod chain;
mod clocks;
mod cluster;
mod dependencies;
pub mod disk;
mod leaders;
mod membership;
mod network;
mod ordering;
mod random_faults;
mod restarts;

use std::time::Duration;

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}
