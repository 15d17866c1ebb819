//! Records in a data directory that its formats may be those of a later revision.
//!
//! An older build would take such data for damaged, and replace it.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, anyhow};
use parking_lot::Mutex;
use selex_filesystem::replace_durable_file;
use selex_types::Revision;

use crate::layout::REVISION_FILE;

/// Returns the recorded revision, or [`Revision::R4`], which no command activates, without a record.
/// It fails if this build does not implement the revision.
pub(crate) fn load_revision(data_directory: &Path) -> anyhow::Result<Revision> {
    let path = data_directory.join(REVISION_FILE);
    let text = match std::fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Revision::R4),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let number = text.trim().parse().with_context(|| {
        format!(
            "{} is damaged; write the revision that `selex upgrade show` prints to it",
            path.display()
        )
    })?;
    Revision::from_number(number)
        .map_err(|cause| anyhow!("cannot open {}: {cause}", data_directory.display()))
}

/// Call it before writing anything in a format of `revision`.
pub(crate) fn record_revision(data_directory: &Path, revision: Revision) -> anyhow::Result<()> {
    // A coordinator and its embedded worker share a directory, which no other process can lock.
    static WRITER_LOCK: Mutex<()> = Mutex::new(());
    let _guard = WRITER_LOCK.lock();
    if revision > load_revision(data_directory)? {
        let path = data_directory.join(REVISION_FILE);
        replace_durable_file(&path, format!("{}\n", revision as u8).as_bytes())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

#[test]
fn coordinator_and_embedded_worker_can_record_a_revision_at_once() {
    for _ in 0..20 {
        let (directory, barrier) = (tempfile::tempdir().unwrap(), std::sync::Barrier::new(2));
        let record_concurrently = || {
            barrier.wait();
            record_revision(directory.path(), Revision::R5).unwrap();
        };
        std::thread::scope(|scope| {
            scope.spawn(record_concurrently);
            record_concurrently();
        });
        assert_eq!(load_revision(directory.path()).unwrap(), Revision::R5);
    }
}
