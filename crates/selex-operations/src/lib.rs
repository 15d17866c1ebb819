//! An administrator's operations on a cluster, for any service. Nothing that a replica or a file
//! supplies is used before it is verified against a checkpoint certificate.

mod error;
mod remote;
mod trust;

pub use error::OperationError;
pub use remote::{CheckpointReader, RemoteCluster};
