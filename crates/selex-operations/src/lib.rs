//! An administrator's operations on a cluster, for any service. Nothing that a replica or a file
//! supplies is used before it is verified against a checkpoint certificate.
//!
//! `docs/backup.md` has the procedures, and `docs/storage.md` the file formats.

mod archive;
mod backup;
mod error;
mod file;
mod remote;
mod restore;
mod trust;

pub use archive::{Archiver, AuditSummary, audit_archive, reexecute_archive};
pub use backup::{Backup, create_backup};
pub use error::OperationError;
pub use remote::{CheckpointReader, RemoteCluster};
pub use restore::{load_backup, restore_cluster};
