//! Puts the agreement log into a directory of its own, so that its syncs wait for no other writes.
//!
//! The data directory then has a symbolic link to the log. So every command finds it, and no change
//! of a setting or missing mount can make a replica start as if it had never voted.

use std::os::unix::fs::symlink;
use std::path::Path;

use anyhow::{Context, ensure};
use selex_filesystem::{lock_directory, sync_directory};

use crate::layout::AGREEMENT_DIRECTORY;

/// Links `data_directory` to the log in `agreement_directory`, unless it has a log. Fails if that log is
/// missing or elsewhere.
pub(crate) fn link_log(
    data_directory: &Path,
    agreement_directory: Option<&Path>,
) -> anyhow::Result<()> {
    let link = data_directory.join(AGREEMENT_DIRECTORY);
    ensure!(
        link.exists() || !link.is_symlink(),
        "{} links to an agreement log that is missing; mount its device. If the log has moved or is \
         lost, remove the link",
        link.display()
    );
    let Some(agreement_directory) = agreement_directory else { return Ok(()) };
    let log = std::path::absolute(agreement_directory)?.join(AGREEMENT_DIRECTORY);
    if !link.exists() {
        for path in [&log, data_directory] {
            lock_directory(path).with_context(|| format!("cannot use {}", path.display()))?;
        }
        let result = symlink(&log, &link).and_then(|()| sync_directory(data_directory));
        result.with_context(|| format!("cannot create the link {}", link.display()))?;
    }
    let actual = link.canonicalize()?;
    ensure!(
        log.canonicalize().is_ok_and(|expected| expected == actual),
        "agreement_directory is {}, but the agreement log is {}; move that directory into agreement_directory \
         and run `sync`, or remove the setting",
        agreement_directory.display(),
        actual.display()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn replica_never_starts_without_a_log_that_it_has_written() {
        let root = tempfile::tempdir().unwrap();
        let [data, first, second] = ["data", "first", "second"].map(|name| root.path().join(name));
        let get_error = |directory| link_log(&data, directory).unwrap_err().to_string();
        let segment = data.join("agreement/segment-0");
        fs::create_dir_all(data.join("agreement")).unwrap();
        fs::write(&segment, "votes").unwrap();
        assert!(get_error(Some(&first)).contains("move that directory"));

        fs::create_dir(&first).unwrap();
        fs::rename(data.join("agreement"), first.join("agreement")).unwrap();
        for directory in [Some(&*first), Some(&*first), None] {
            link_log(&data, directory).unwrap();
            assert_eq!(fs::read(&segment).unwrap(), b"votes");
        }
        assert!(get_error(Some(&second)).contains("move that directory"));

        fs::rename(&first, &second).unwrap();
        for directory in [Some(&*first), None] {
            assert!(get_error(directory).contains("mount its device"));
        }
    }
}
