//! Runs the coordinator and workers of a replica with real sockets, disks and threads.

mod agreement_directory;
mod arguments;
mod coalescing;
mod coordinator;
mod creation;
mod delay;
mod earlier_outcomes;
mod exit_delay;
mod layout;
mod listening;
mod migration;
mod monitoring;
mod process;
mod revision_file;
mod supervisor;
mod threads;
pub mod worker;
mod worker_link;
mod worker_process;

pub use arguments::{ReplicaArguments, WorkerArguments};
pub use coordinator::{BatchEncoder, run_replica};
pub use creation::*;
pub use earlier_outcomes::check_stopped_processes;
pub use migration::{MigratedData, list_local_processes, migrate_process};
pub use monitoring::{HealthReport, MonitoringServer};
pub use selex_faults::{FaultSwitch, Faults};
pub use supervisor::*;
pub use worker_process::run_worker;
