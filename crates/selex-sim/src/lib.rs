//! A seeded, single-threaded simulation of a whole cluster.
//!
//! A [`Cluster`] runs the production coordinator and worker state machines. It simulates what
//! surrounds them: the clock, the network, disks, execution threads, agreement and clients. An
//! oracle checks safety at every step and panics on a violation. [`run_seed`] draws a cluster, a
//! workload and faults from a seed, and checks liveness once the faults have healed.
//! [`Cluster::run_load`] measures throughput and latency on [`Hardware`] of limited speed.

mod abort_run;
mod agreement;
pub mod byzantine;
mod client;
mod cluster;
mod contention;
mod durability;
mod faults;
mod forwarding;
mod genesis;
mod health;
mod liveness;
mod load;
mod network;
mod node;
mod oracle;
mod queue;
mod random_faults;
mod random_run;
mod replacement;
mod request_cost;
mod resources;
mod service;
mod simplex;
mod workload;

pub use abort_run::run_abort_seed;
pub use client::{Direction, MessageCounts, MessageKind, RequestHandle, Submission};
pub use cluster::Cluster;
pub use faults::{Damage, DataLoss, OutdatedCopyFault};
pub use genesis::{
    ADMINISTRATOR, AgreementKind, CLUSTER, Options, SHARED_OBJECT, create_client_key,
    create_node_key, create_profile,
};
pub use load::{Load, LoadReport};
pub use network::Conditions;
pub use random_run::{RunSummary, run_seed, run_seed_before_activation, run_seed_with_agreement};
pub use resources::{DiskSpeed, Hardware};
pub use service::{Ending, Operation, Predictor, compute_write_offset};
