//! The archive: every ordered request with its outcome, in files that end at certified checkpoints.

mod archiver;
mod audit;
mod history_file;
mod reexecution;

pub use archiver::Archiver;
pub use audit::{AuditSummary, audit_archive};
pub use reexecution::reexecute_archive;
