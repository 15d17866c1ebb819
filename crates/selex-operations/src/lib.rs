//! An administrator's operations on a cluster, for any service. Nothing that a replica or a file
//! supplies is used before it is verified against a checkpoint certificate.
//!
//! `docs/backup.md` has the procedures, and `docs/storage.md` the file formats.

mod archive;
mod backup;
mod changes;
mod clients;
mod datasets;
mod error;
mod executor;
mod file;
mod monitoring;
mod remote;
mod replay;
mod restore;
mod scratch;
mod trust;

pub use archive::{Archive, Archiver, Attachment, AuditSummary};
pub use backup::{Backup, BackupWriter, CreatedBackup, create_backup};
pub use changes::{CHANGES_DIRECTORY_NAME, Changes};
pub use clients::{LaterCommands, RestoredClients};
pub use error::{OperationError, format_objects};
pub use monitoring::ProgressMonitor;
pub use remote::{CheckpointReader, RemoteCluster};
pub use replay::{RecoveredState, ReplayOptions};
pub use restore::{
    LostObjectPolicy, OmittedObject, RestoredCluster, list_lost_objects, restore_cluster,
};
pub use scratch::remove_scratch_directories;
