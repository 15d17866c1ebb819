//! Runs a workload against a cluster, injects its faults, checks the history and reports.

pub mod workload;

pub use workload::{Workload, WorkloadError};
