//! Executes an archive's requests again from a backup, and compares the outcomes. An audit stops
//! there, and a restore goes on to copy the resulting state.

use std::path::{Path, PathBuf};

use selex_protocol::coordinator::RecordReplayer;
use selex_service::ServiceFactory;
use selex_types::{HistoryPosition, Sequence};

use crate::datasets::find_activated_content;
use crate::error::{OperationError, Result};
use crate::executor::{Executor, Losses, VersionStore};
use crate::{Archive, Backup};

/// The end of a batch leaves threads idle, so its length grows with their number.
const BATCH_RECORDS_PER_THREAD: usize = 128;

/// How to bring a backup forward.
pub struct ReplayOptions<'a> {
    pub archive: &'a Archive,
    /// The last request to apply. `None` is the end of the archive.
    pub until_sequence: Option<Sequence>,
    pub create_service: ServiceFactory,
    /// Gets a temporary directory with the objects that the requests write.
    pub scratch_directory: &'a Path,
}

/// The state of a backup, after any archived requests that were applied to it.
pub struct RecoveredState {
    pub(crate) backup: Backup,
    pub(crate) replayer: RecordReplayer,
    /// `None` if no request was applied.
    pub(crate) versions: Option<VersionStore>,
    pub(crate) losses: Losses,
    pub(crate) archive_directory: Option<PathBuf>,
    executed_count: u64,
}

impl RecoveredState {
    /// Returns the state of `backup` itself.
    pub fn from_backup(backup: Backup) -> Result<Self> {
        let mut state = Self::open_backup(backup)?;
        state.replayer.upgrade_rules();
        Ok(state)
    }

    fn open_backup(backup: Backup) -> Result<Self> {
        let replayer = RecordReplayer::new(backup.checkpoint().snapshot.clone());
        let replayer =
            replayer.map_err(|error| OperationError::invalid_file(backup.path(), error))?;
        Ok(Self {
            backup,
            replayer,
            versions: None,
            losses: Losses::default(),
            archive_directory: None,
            executed_count: 0,
        })
    }

    /// Applies the archived requests after `backup`, and fails unless each has its recorded outcome.
    /// `report_progress` receives the requests done and their total.
    pub fn replay_archive(
        backup: Backup,
        options: &ReplayOptions,
        mut report_progress: impl FnMut(u64, u64),
    ) -> Result<Self> {
        let snapshot = backup.checkpoint().snapshot.clone();
        let start = HistoryPosition::from_manifest(snapshot.manifest());
        let last = options.archive.select_last_sequence(&backup, options.until_sequence)?;
        let service = (options.create_service)(&snapshot.control().parameters.service);
        let service =
            service.map_err(|cause| OperationError::invalid_file(backup.path(), cause))?;
        let versions = VersionStore::create(options.scratch_directory, snapshot.bucket_count())?;
        let (mut state, mut batch) = (Self::open_backup(backup)?, Vec::new());
        let mut executor = Executor::new(service, &state.backup, versions);
        let batch_length = BATCH_RECORDS_PER_THREAD * rayon::current_num_threads();
        state.archive_directory = Some(options.archive.path().into());
        executor.load_datasets(state.replayer.get_rules(), options.archive)?;
        options.archive.read_records(start.sequence, last, |position, record| {
            if record.sequence == start.sequence.next() && position != start {
                let cause = "the archive has another history before it";
                return Err(OperationError::invalid_file(state.backup.path(), cause));
            }
            let (sequence, task) =
                (record.sequence, state.replayer.apply_record(&*executor.service, &record));
            let task = task.map_err(|cause| OperationError::OutcomeMismatch { sequence, cause });
            // An earlier request's mismatch is the better explanation.
            if task.is_err() {
                executor.execute_batch(&batch)?;
            }
            let is_activation = find_activated_content(&record).is_some();
            batch.extend(task?.map(|task| (task, record)));
            if batch.len() == batch_length || sequence == last || is_activation {
                executor.execute_batch(&batch)?;
                state.executed_count += std::mem::take(&mut batch).len() as u64;
                report_progress(sequence.0 - start.sequence.0, last.0 - start.sequence.0);
            }
            if is_activation {
                executor.load_datasets(state.replayer.get_rules(), options.archive)?;
            }
            Ok(())
        })?;
        assert_eq!(state.get_sequence(), last, "the archive's last file ends at its name");
        // Reports are in no record.
        if last > start.sequence {
            state.replayer.set_evidence(options.archive.read_rules(last)?.evidence);
        }
        state.replayer.upgrade_rules();
        let Executor { versions, losses, .. } = executor;
        state.versions = Some(versions);
        state.losses = losses.into_inner();
        Ok(state)
    }

    /// The backup that the state starts from.
    pub fn backup(&self) -> &Backup {
        &self.backup
    }

    /// The last request that the state includes.
    pub fn get_sequence(&self) -> Sequence {
        self.replayer.get_sequence()
    }

    /// Iterates over the requests whose outcomes are unchecked, because the cluster executed them on
    /// an object that the backup lacks. What they changed is lost too.
    pub fn iter_unchecked_sequences(&self) -> impl Iterator<Item = Sequence> {
        self.losses.unchecked_sequences.iter().copied()
    }

    /// How many requests were executed. The order alone decides the outcomes of the others.
    pub fn get_executed_count(&self) -> u64 {
        self.executed_count
    }
}

impl Archive {
    /// Returns the last request that a replay after `backup` applies, or why no replay reaches `until_sequence`.
    pub fn select_last_sequence(
        &self,
        backup: &Backup,
        until_sequence: Option<Sequence>,
    ) -> Result<Sequence> {
        let start = backup.checkpoint().snapshot.position().sequence;
        let (first, last) = (self.base_sequence(), self.last_sequence());
        if backup.cluster() != self.cluster() {
            let cause =
                format!("it is of cluster {}; expected {}", backup.cluster(), self.cluster());
            return Err(OperationError::invalid_file(backup.path(), cause));
        }
        if !(first..=last).contains(&start) {
            return Err(OperationError::BackupOutsideArchive { backup: start, first, last });
        }
        match until_sequence.unwrap_or(last) {
            until if (start..=last).contains(&until) => Ok(until),
            until => Err(OperationError::UnreachableSequence { until, first: start, last }),
        }
    }
}
