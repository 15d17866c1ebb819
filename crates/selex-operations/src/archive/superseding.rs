//! Continues an archive whose last files have outcomes that the cluster has since lost.
//!
//! An archive reaches the certified checkpoint, but replicas restart from the stable one. If an input
//! is lost by then, they certify the requests in between again, with [`Failure::OutcomeLost`]. A restore
//! executes such a request again, so that history restores the same objects, and the later ones too.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use selex_filesystem::sync_open_directory;
use selex_types::{Failure, HistoryPosition, HistoryRecord, Sequence};

use super::history_file::{HistoryReader, list_history_files};
use crate::error::{OperationError, Result};
use crate::remote::{HistoryDownloader, RecordSink};

const EXTENSION: &str = "superseded";

struct NullSink;

impl RecordSink for NullSink {
    fn add_link(&mut self, _: &[u8]) -> Result<()> {
        Ok(())
    }
}

/// The files at the end of an archive that the cluster's running hash does not include.
pub(super) struct DivergedFiles {
    directory: PathBuf,
    /// The position before the first file, which both histories have.
    pub base: HistoryPosition,
    /// In descending order, each with its end.
    files: Vec<(PathBuf, HistoryPosition)>,
}

impl DivergedFiles {
    /// Follows the cluster's running hash backwards from the trusted position `certified`, which is at
    /// the archive's end, to the base of a file.
    pub async fn find(
        downloader: &HistoryDownloader,
        directory: &Path,
        mut certified: HistoryPosition,
    ) -> Result<Self> {
        let (last_sequence, mut files) = (certified.sequence, Vec::new());
        // The first file stays, since an archiver would start a new archive in a directory without one.
        for path in list_history_files(directory)?.into_iter().skip(1).rev() {
            let header = HistoryReader::open(&path)?.header;
            let base = header.base;
            files.push((path, header.get_end()));
            if base.sequence < certified.sequence {
                let download =
                    downloader.download_records(base.sequence, certified, || Ok(NullSink));
                certified = download.await?.0;
            }
            if certified == base {
                return Ok(Self { directory: directory.into(), base, files });
            }
        }
        Err(create_history_error(directory, last_sequence))
    }

    /// Fails unless the unpublished file at `path` has every request of these files, with its archived
    /// result or with one that only states its loss.
    pub fn verify_replacement(&self, path: &Path) -> Result<()> {
        let mut replacement = HistoryReader::open_unpublished(path)?;
        let (mut link, mut lost_sequences) = (Vec::new().into_iter(), BTreeSet::new());
        for (path, _) in self.files.iter().rev() {
            let mut reader = HistoryReader::open(path)?;
            while let Some(records) = reader.read_link()? {
                for archived in records {
                    if link.as_slice().is_empty() {
                        link = replacement.read_link()?.unwrap_or_default().into_iter();
                    }
                    let record = (link.next())
                        .filter(|record| can_replace_record(&archived, record, &lost_sequences))
                        .ok_or_else(|| create_history_error(&self.directory, archived.sequence))?;
                    if record.outcome.result != archived.outcome.result {
                        lost_sequences.insert(record.sequence);
                    }
                }
            }
        }
        Ok(())
    }

    /// Takes the files out of the archive, and keeps them, since only they certify the lost results.
    /// The last goes first, so that a crash leaves no gap. `handle` is the open directory.
    pub fn rename_files(self, handle: &File) -> Result<()> {
        for (path, end) in self.files {
            let target = path.with_extension(format!("{}.{EXTENSION}", end.digest));
            let result = fs::rename(&path, target).and_then(|()| sync_open_directory(handle));
            result.map_err(OperationError::from_io("rename", &path))?;
        }
        Ok(())
    }
}

/// Returns whether a restore gives `record` the effect of `archived` on the service's objects.
/// `lost_sequences` are the earlier requests whose results are replaced.
fn can_replace_record(
    archived: &HistoryRecord,
    record: &HistoryRecord,
    lost_sequences: &BTreeSet<Sequence>,
) -> bool {
    let has_same_effect = match (&archived.outcome.result, &record.outcome.result) {
        (archived, result) if archived == result => true,
        // A restore would execute a request that the cluster has not executed.
        (Err(failure), Err(Failure::OutcomeLost)) => !failure.is_imposed(),
        (Ok(_), Err(Failure::OutcomeLost)) => true,
        (Err(Failure::ObjectLost(_)), Err(Failure::InputLost)) => true,
        // A repeat has no effect in either history.
        (_, Err(Failure::IdempotencyKeyUnresolved { sequence })) => {
            lost_sequences.contains(sequence)
        }
        _ => false,
    };
    has_same_effect
        && (record.sequence, record.time, record.caller, &record.request)
            == (archived.sequence, archived.time, archived.caller, &archived.request)
}

fn create_history_error(directory: &Path, sequence: Sequence) -> OperationError {
    let cause = format!("the cluster has another history up to request {sequence}");
    OperationError::invalid_file(directory, cause)
}
