//! Reads and verifies an archive without the cluster.

use std::collections::{BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::time::Instant;

use selex_config::ClusterConfig;
use selex_types::timing::{POLL_INTERVAL, PROGRESS_TIMEOUT};
use selex_types::{
    CheckpointHeader, ClusterId, Demotion, Digest, Failure, HistoryPosition, HistoryRecord,
    Membership, Parameters, Rules, Sequence, TrustError,
};

use super::history_file::{HistoryReader, get_last_sequence, list_history_files};
use super::proving::read_header;
use crate::Backup;
use crate::datasets::{find_activated_content, verify_dataset};
use crate::error::{OperationError, Result};
use crate::trust::{TrustAnchor, select_trusted_cluster};

/// An archive's files, which are verified as they are read.
///
/// Each certificate is verified against its own membership, which detects damage. Against forgery, a
/// file is *authentic* if the trusted membership or that of an earlier authentic file has signed it,
/// or if the running hash links it to a later file for which that holds.
pub struct Archive {
    directory: PathBuf,
    /// The trusted cluster file, or else the archive's own.
    pub(super) config: ClusterConfig,
    is_config_trusted: bool,
    /// Each file with its last request, in order. There is at least one.
    pub(super) files: Vec<(Sequence, PathBuf)>,
    base_sequence: Sequence,
}

/// What an archive proves: the requests after `base_sequence` up to `last_sequence`, without a gap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuditSummary {
    pub cluster: ClusterId,
    pub base_sequence: Sequence,
    pub last_sequence: Sequence,
    /// The running hash after `last_sequence`.
    pub history_digest: Digest,
    pub file_count: usize,
    /// The membership epoch of the last checkpoint.
    pub last_epoch: u64,
    /// The outcomes that no execution gave, so that none can check them.
    pub imposed_failures: Vec<(Sequence, Failure)>,
    /// The demotions for wrong results that the last checkpoint lists.
    pub wrong_results: Vec<Demotion>,
}

/// The end of the files that have been verified so far.
struct Cursor {
    anchor: TrustAnchor,
    position: Option<HistoryPosition>,
    /// The index of the next file to verify.
    next_index: usize,
}

/// The positions before and after a file's records.
type FileRange = (HistoryPosition, HistoryPosition);

fn list_files(directory: &Path) -> Result<Vec<(Sequence, PathBuf)>> {
    let paths = list_history_files(directory)?.into_iter();
    paths.map(|path| Ok((get_last_sequence(&path)?, path))).collect()
}

impl Archive {
    /// Lists the archive in `directory`. It will be verified against `trusted`, or else against the
    /// cluster file within it, which detects damage but not forgery.
    pub fn open(directory: &Path, trusted: Option<&ClusterConfig>) -> Result<Self> {
        let files = list_files(directory)?;
        let Some((_, first_path)) = files.first() else {
            return Err(OperationError::invalid_file(directory, "it has no history files"));
        };
        let base_sequence = HistoryReader::open(first_path)?.header.base.sequence;
        let config = select_trusted_cluster(directory, trusted)?;
        Ok(Self {
            directory: directory.into(),
            config,
            is_config_trusted: trusted.is_some(),
            files,
            base_sequence,
        })
    }

    /// Adds the files that a running archiver writes, until they reach `sequence` or none is added for
    /// [`PROGRESS_TIMEOUT`]. It blocks.
    pub fn wait_for_sequence(&mut self, sequence: Sequence) -> Result<()> {
        let mut progress_at = Instant::now();
        while self.last_sequence() < sequence && progress_at.elapsed() < PROGRESS_TIMEOUT {
            std::thread::sleep(POLL_INTERVAL);
            let last_sequence = self.last_sequence();
            for file in list_files(&self.directory)?.into_iter().filter(|it| it.0 > last_sequence) {
                self.files.push(file);
                progress_at = Instant::now();
            }
        }
        Ok(())
    }

    /// Like [`Backup::open`], but it also trusts the memberships to which the archive leads.
    pub fn open_backup(&self, directory: &Path) -> Result<Backup> {
        if !self.is_config_trusted {
            return Backup::open(directory, None);
        }
        Backup::open_with_anchor(directory, Some(&self.config), |_, header| {
            let index = self.find_file_after(header.sequence());
            self.find_anchor(header, index + 1)
        })
    }

    pub(crate) fn path(&self) -> &Path {
        &self.directory
    }

    /// The cluster that wrote the archive.
    pub fn cluster(&self) -> ClusterId {
        self.config.id
    }

    /// That cluster's parameters.
    pub fn parameters(&self) -> &Parameters {
        &self.config.parameters
    }

    /// The last request before the archive.
    pub fn base_sequence(&self) -> Sequence {
        self.base_sequence
    }

    /// The last request in the archive.
    pub fn last_sequence(&self) -> Sequence {
        self.files.last().map_or(self.base_sequence, |&(last, _)| last)
    }

    /// Returns the members that the last file names, without verifying it.
    pub fn read_last_membership(&self) -> Result<Membership> {
        let (_, path) = self.files.last().expect("an archive has a file");
        Ok(HistoryReader::open(path)?.header.checkpoint.manifest.control.membership)
    }

    /// Verifies every certificate, record and dataset, and that each file continues the one before it.
    /// `report_progress` receives the files done and their total.
    pub fn audit_files(&self, mut report_progress: impl FnMut(u64, u64)) -> Result<AuditSummary> {
        let anchor = TrustAnchor::from_config(&self.config);
        let mut cursor = Cursor { anchor, position: None, next_index: 0 };
        let (mut imposed_failures, mut datasets) = (Vec::new(), BTreeSet::new());
        while cursor.next_index < self.files.len() {
            self.authenticate_files(&mut cursor, |record| {
                datasets.extend(find_activated_content(&record));
                let failure = record.outcome.result.err().filter(Failure::is_imposed);
                imposed_failures.extend(failure.map(|failure| (record.sequence, failure)));
            })?;
            report_progress(cursor.next_index as u64, self.files.len() as u64);
        }
        datasets.into_iter().try_for_each(|content| verify_dataset(&self.directory, content))?;
        let end = cursor.position.expect("an archive has a file");
        Ok(AuditSummary {
            cluster: self.config.id,
            base_sequence: self.base_sequence,
            last_sequence: end.sequence,
            history_digest: end.digest,
            file_count: self.files.len(),
            last_epoch: cursor.anchor.epoch(),
            imposed_failures,
            wrong_results: self.read_rules(end.sequence)?.get_demotions().to_vec(),
        })
    }

    /// Returns the rules at the end of the file that has the request `sequence`. The caller has verified
    /// that file.
    pub(crate) fn read_rules(&self, sequence: Sequence) -> Result<Rules> {
        let index = self.files.partition_point(|&(last, _)| last < sequence);
        Ok(read_header(&self.files[index].1)?.manifest.control.rules)
    }

    /// Passes each record after `after` up to `through` to `handle_record`, once its file is
    /// verified, with the position before its link. Files outside that range may be damaged.
    pub fn read_records<E: From<OperationError>>(
        &self,
        after: Sequence,
        through: Sequence,
        mut handle_record: impl FnMut(HistoryPosition, HistoryRecord) -> Result<(), E>,
    ) -> Result<(), E> {
        let first_index = self.find_file_after(after);
        if first_index == self.files.len() || after >= through {
            return Ok(());
        }
        let (mut cursor, mut ranges) = (self.create_cursor(first_index)?, VecDeque::new());
        for (index, (last, path)) in self.files.iter().enumerate().skip(first_index) {
            if ranges.is_empty() {
                ranges = self.authenticate_files(&mut cursor, drop)?;
            }
            let (base, end) = ranges.pop_front().expect("at least one file was verified");
            if index == first_index && base.sequence > after {
                return Err(create_gap_error(after, base.sequence, path).into());
            }
            // Reading twice keeps a file of any size out of memory. The hash covers this pass too.
            let mut reader = HistoryReader::open(path)?;
            let mut position = reader.position();
            while let Some(mut records) = reader.read_link()? {
                records.retain(|record| record.sequence > after && record.sequence <= through);
                records.into_iter().try_for_each(|record| handle_record(position, record))?;
                position = reader.position();
            }
            if position != end {
                return Err(
                    OperationError::invalid_file(path, "it changed while it was read").into()
                );
            }
            if *last >= through {
                break;
            }
        }
        Ok(())
    }

    /// Returns what `select_record` makes of the verified records after `after`, and why any files
    /// were skipped or are missing.
    pub(crate) fn collect_intact_records<T>(
        &self,
        mut after: Sequence,
        select_record: impl Fn(HistoryRecord) -> Option<T>,
    ) -> (Vec<T>, Vec<OperationError>) {
        let (mut items, mut errors) = (Vec::new(), Vec::new());
        let (mut index, mut previous_cursor) = (self.find_file_after(after), None);
        while let Some((_, path)) = self.files.get(index) {
            let verified_count = items.len();
            let cursor = previous_cursor.take().map_or_else(|| self.create_cursor(index), Ok);
            index += 1;
            let result = cursor.and_then(|cursor| {
                // A gap before a file must not make it invalid.
                let cursor = previous_cursor.insert(Cursor { position: None, ..cursor });
                let result = self.authenticate_files(cursor, |record| {
                    if record.sequence > after {
                        items.extend(select_record(record));
                    }
                });
                index = cursor.next_index;
                result
            });
            match result.map(|ranges| ranges[0].0.sequence) {
                Ok(base) if base > after => errors.push(create_gap_error(after, base, path)),
                Ok(_) => {}
                Err(error) => {
                    items.truncate(verified_count);
                    errors.push(error);
                }
            }
            after = self.files[index - 1].0;
        }
        (items, errors)
    }

    /// Returns the index of the first file that ends after `sequence`.
    pub(super) fn find_file_after(&self, sequence: Sequence) -> usize {
        self.files.partition_point(|&(last, _)| last <= sequence)
    }

    fn create_cursor(&self, index: usize) -> Result<Cursor> {
        let target = HistoryReader::open(&self.files[index].1)?.header.checkpoint;
        let file_count = if self.is_config_trusted { index } else { 0 };
        Ok(Cursor {
            anchor: self.find_anchor(&target, file_count),
            position: None,
            next_index: index,
        })
    }

    /// Verifies the next file, and as many later ones as it takes to make all of them authentic.
    fn authenticate_files(
        &self,
        cursor: &mut Cursor,
        mut inspect_record: impl FnMut(HistoryRecord),
    ) -> Result<VecDeque<FileRange>> {
        let (mut ranges, mut first_error) = (VecDeque::new(), None);
        for (_, path) in &self.files[cursor.next_index..] {
            cursor.next_index += 1;
            let (range, checkpoint) = self.verify_file(path, cursor, &mut inspect_record)?;
            ranges.push_back(range);
            let Err(cause) = self.verify_signers(&cursor.anchor, &checkpoint) else {
                cursor.anchor = TrustAnchor::from_checkpoint(self.config.id, &checkpoint);
                return Ok(ranges);
            };
            first_error.get_or_insert(OperationError::UntrustedFile { path: path.clone(), cause });
        }
        Err(first_error.expect("the cursor is before the last file"))
    }

    fn verify_signers(
        &self,
        anchor: &TrustAnchor,
        header: &CheckpointHeader,
    ) -> Result<(), TrustError> {
        if !self.is_config_trusted {
            return Ok(());
        }
        match anchor.verify_checkpoint(header) {
            Err(_) if self.config.membership.epoch > anchor.epoch() => {
                TrustAnchor::from_config(&self.config).verify_checkpoint(header)
            }
            result => result,
        }
    }

    /// Checks that the file is intact, and that it continues the one before it.
    fn verify_file(
        &self,
        path: &Path,
        cursor: &mut Cursor,
        mut inspect_record: impl FnMut(HistoryRecord),
    ) -> Result<(FileRange, CheckpointHeader)> {
        let mut reader = HistoryReader::open(path)?;
        let checkpoint = &reader.header.checkpoint;
        let result =
            TrustAnchor::from_checkpoint(self.config.id, checkpoint).verify_checkpoint(checkpoint);
        result.map_err(|error| OperationError::invalid_file(path, error))?;
        while let Some(records) = reader.read_link()? {
            records.into_iter().for_each(&mut inspect_record);
        }
        let (base, end) = (reader.header.base, reader.position());
        match cursor.position.replace(end) {
            Some(expected) if base.sequence > expected.sequence => {
                return Err(create_gap_error(expected.sequence, base.sequence, path));
            }
            Some(expected) if base != expected => {
                let cause =
                    format!("it does not continue the history after request {}", expected.sequence);
                return Err(OperationError::invalid_file(path, cause));
            }
            _ => {}
        }
        Ok(((base, end), reader.header.checkpoint))
    }

    /// Follows the memberships of the first `file_count` files until one verifies `target`.
    fn find_anchor(&self, target: &CheckpointHeader, file_count: usize) -> TrustAnchor {
        let mut anchor = TrustAnchor::from_config(&self.config);
        let readers =
            self.files.iter().take(file_count).flat_map(|(_, path)| HistoryReader::open(path));
        let mut checkpoints = readers.map(|reader| reader.header.checkpoint);
        while anchor.verify_checkpoint(target).is_err()
            && let Some(next) = checkpoints
                .find(|next| anchor.is_older_than(next) && anchor.verify_checkpoint(next).is_ok())
        {
            anchor = TrustAnchor::from_checkpoint(self.config.id, &next);
        }
        anchor
    }
}

fn create_gap_error(after: Sequence, last: Sequence, path: &Path) -> OperationError {
    OperationError::MissingRecords { first: after.next(), last, path: path.into() }
}
