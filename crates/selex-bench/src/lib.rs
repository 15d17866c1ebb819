//! Runs a workload against a cluster, injects its faults, checks the history and reports.

pub mod capacity;
pub mod cores;
mod creation;
pub mod injector;
pub mod interrupt;
pub mod recording;
pub mod report;
pub mod resources;
pub mod traffic;
pub mod workload;

pub use creation::{create_cluster, generate_state, load_state_generator};
pub use workload::{Workload, WorkloadError};
