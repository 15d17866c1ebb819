//! An administrator's operations on a cluster, for any service. Nothing that a replica or a file
//! supplies is used before it is verified against a checkpoint certificate.
//!
//! `docs/backup.md` has the procedures.
//!
//! # File formats
//!
//! | File | First line | Then |
//! |---|---|---|
//! | `checkpoint.bin` | `selex backup checkpoint 3` | The certificate, the manifest and the partitions. Version 3 adds each bucket's file, index blocks and lost objects. Replacing it commits an update |
//! | `objects/BUCKET-ID` | none | Pages, and after each update's pages an index block with their objects, digests and offsets. It is only appended to, and is copied once it has 1.5 to 2 times its live bytes |
//! | `objects.bin`, up to release 0.4 | `selex backup objects 2` | Each object's length (4 bytes) and bytes, in the order of the tables. The length 2³² - 1 marks a lost object |
//! | `changes/` of a restore | `selex changes 1` | The rules and changed rows after the archived requests. `BUCKET.pages` has the changed pages |
//! | `LAST.history` | `selex history 3` | The sequence number and running hash before its records, a certificate, its manifest, and each link up to request `LAST`. A link is its length (4 bytes), then each `HistoryRecord` after its length. Version 2 has bare records |
//! | `archiver.id` | none | The identifier under which the archive was attached, and its directory's location and inode |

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

pub use archive::{Archive, Archiver, AttachMode, Attachment, AuditSummary, Registration};
pub use backup::{Backup, BackupWriter, CreatedBackup, create_backup};
pub use changes::{CHANGES_DIRECTORY_NAME, Changes};
pub use clients::{LaterCommands, RestoredClients};
pub use error::{OperationError, format_objects};
pub use monitoring::ProgressMonitor;
pub use remote::{CheckpointReader, RemoteCluster, wait_for_lease_releases};
pub use replay::{RecoveredState, ReplayOptions};
pub use restore::{
    LostObjectPolicy, OmittedObject, RestoredCluster, list_lost_objects, restore_cluster,
};
pub use scratch::remove_scratch_directories;
