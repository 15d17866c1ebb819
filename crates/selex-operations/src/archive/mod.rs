//! The archive: every ordered request with its outcome, in files that end at certified checkpoints.

mod archiver;
mod attachment;
mod history_file;
mod identity;
mod proving;
mod reader;
mod registration;
mod superseding;

pub use archiver::Archiver;
pub use attachment::Attachment;
pub(crate) use history_file::list_history_files;
pub use reader::{Archive, AuditSummary};
pub use registration::{AttachMode, Registration};
