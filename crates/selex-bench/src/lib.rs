//! Runs a workload against a cluster, injects its faults, checks the history and reports.
//!
//! [`Bench::prepare`] gives a cluster that is ready, [`Bench::run_load`] measures it, and
//! [`UncheckedReport::check_history`] checks it. Drop the [`Bench`] before the check, so that the
//! checker has all cores.

mod capacity;
mod client_pool;
mod clock;
mod clock_sampling;
mod cluster;
mod connection;
mod cores;
mod creation;
mod determinism;
mod generator;
mod injector;
pub mod interrupt;
mod measurement;
mod monitor;
mod part;
mod progress;
mod recording;
pub mod report;
mod resources;
mod run;
mod scraper;
mod sender;
mod share;
mod stalls;
mod state;
mod traffic;
pub mod workload;

pub use capacity::Capacity;
pub use cluster::{Cluster, ClusterSource, TemporaryCluster};
pub use connection::Connection;
pub use creation::{create_cluster, create_rules, generate_state, load_state_parameters};
pub use determinism::check_determinism;
pub use generator::{Generator, GeneratorFactory, StateParameters};
pub use progress::{Progress, SecondProgress};
pub use report::Report;
pub use run::{Bench, BenchOptions, Load, UncheckedReport, check_histories, merge_measurements};
pub use selex_types::ClientTemplate;
pub use share::Share;
pub use workload::{Workload, WorkloadError};
