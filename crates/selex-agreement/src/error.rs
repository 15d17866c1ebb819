//! The reasons for which agreement stops.

use std::io;
use std::path::PathBuf;

use selex_types::{Digest, Height};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "cannot {operation} the agreement log at {}: {cause}; \
         remove that cause, then restart the replica",
        path.display()
    )]
    Disk { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error(
        "another process uses the agreement log at {}; stop it, or choose another directory",
        path.display()
    )]
    DirectoryLocked { path: PathBuf },
    #[error(
        "the agreement log has format version {found}, but this program reads version \
         {supported}; run the version of selex that wrote it"
    )]
    UnsupportedLogVersion { found: u16, supported: u16 },
    #[error(
        "the agreement log belongs to another cluster, slot or key; \
         start this replica with its own directory or an empty one"
    )]
    ForeignLog,
    #[error("the membership of epoch {epoch} is invalid: {reason}")]
    InvalidMembership { epoch: u64, reason: String },
    #[error("the configuration has no membership; supply the one in force after the start block")]
    MissingMembership,
    #[error("the agreement configuration is invalid: {0}")]
    InvalidConfig(String),
    #[error(
        "the final block at height {height} extends {actual}, but the application's state ends \
         at {expected}; start this replica with an empty directory"
    )]
    ChainMismatch { height: Height, expected: Digest, actual: Digest },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_chain_has_the_cause_once() {
        let cause = io::Error::other("disk full");
        let error = Error::Disk { operation: "write", path: "log".into(), cause };
        assert_eq!(format!("{:#}", anyhow::Error::new(error)).matches("disk full").count(), 1);
    }
}
