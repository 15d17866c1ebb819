//! Follows a cluster's history, and appends a file whenever a checkpoint certifies more of it.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::Duration;

use selex_config::ClusterDirectory;
use selex_filesystem::{DEFAULT_MODE, lock_directory};
use selex_types::limits::{MAX_PAYLOAD_BYTES, MAX_REPLY_BYTES};
use selex_types::{Query, QueryResponse, ReplicaId, Sequence, get_encoded_length};
use tempfile::TempPath;
use tokio::time::{Instant, timeout_at};

use super::history_file::{
    FORMAT, HistoryHeader, HistoryPosition, HistoryReader, get_file_path, list_files,
    list_history_files,
};
use crate::RemoteCluster;
use crate::error::{OperationError, Result};
use crate::file::ValueWriter;
use crate::remote::Hedger;
use crate::trust::CheckpointHeader;

const TEMPORARY_EXTENSION: &str = "partial";
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// A download may take this long, plus the time that its bytes take at `MIN_BYTES_PER_SECOND`.
const BASE_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_BYTES_PER_SECOND: f64 = 100_000.0;
/// Bounds what a faulty replica makes the archiver write before the running hash exposes it.
const MAX_RECORD_BYTES: usize = 2 * (MAX_PAYLOAD_BYTES + MAX_REPLY_BYTES);

/// Why one replica's history was not archived.
enum DownloadError {
    /// The replica says that it has discarded the next record.
    Discarded,
    /// The replica is behind, is silent, or sent records that the checkpoint does not certify.
    Unavailable,
    Local(OperationError),
}

impl From<OperationError> for DownloadError {
    fn from(error: OperationError) -> Self {
        Self::Local(error)
    }
}

pub struct Archiver {
    cluster: RemoteCluster,
    directory: PathBuf,
    /// The locked directory.
    handle: File,
    position: HistoryPosition,
    hedger: Hedger,
}

impl Archiver {
    /// Resumes the archive in `directory`, or starts one at the cluster's current checkpoint.
    pub async fn open(cluster: &RemoteCluster, directory: &Path) -> Result<Self> {
        let handle = lock_directory(directory, DEFAULT_MODE).map_err(|error| match error {
            TryLockError::WouldBlock => OperationError::ArchiveLocked { path: directory.into() },
            TryLockError::Error(cause) => OperationError::from_io("open", directory)(cause),
        })?;
        for path in list_files(directory, TEMPORARY_EXTENSION)? {
            fs::remove_file(&path).map_err(OperationError::from_io("remove", &path))?;
        }
        let position = match list_history_files(directory)?.last() {
            Some(path) => resume_archive(cluster, path)?,
            None => start_archive(cluster, directory, &handle).await?,
        };
        let (cluster, hedger) = (cluster.clone(), Hedger::new(HEDGE_DELAY));
        Ok(Self { cluster, directory: directory.into(), handle, position, hedger })
    }

    /// The last request that is durably archived.
    pub fn sequence(&self) -> Sequence {
        self.position.sequence
    }

    /// Archives all requests up to a recent stable checkpoint. It may be cancelled at any point.
    ///
    /// After [`OperationError::CheckpointUnavailable`] and [`OperationError::HistoryUnavailable`],
    /// a later call may succeed. [`OperationError::HistoryDiscarded`] is a permanent gap.
    pub async fn archive_records(&mut self) -> Result<()> {
        let checkpoint = fetch_header(&self.cluster).await?;
        if checkpoint.sequence() <= self.sequence() {
            return Ok(());
        }
        let header = HistoryHeader { base: self.position, checkpoint };
        let quorums = self.cluster.get_quorums();
        let replicas = self.hedger.rank_replicas(quorums.all().iter());
        let download = |replica| self.download_file(replica, &header);
        let errors = match self.hedger.run_attempts(replicas, download).await {
            Ok(path) => {
                self.position = publish_file(path, &header, &self.directory, &self.handle)?;
                return Ok(());
            }
            Err(errors) => errors,
        };
        let mut discarded_count = 0;
        for error in errors {
            match error {
                DownloadError::Discarded => discarded_count += 1,
                DownloadError::Unavailable => {}
                DownloadError::Local(error) => return Err(error),
            }
        }
        let first_missing = self.sequence().next();
        Err(if discarded_count >= quorums.strong() {
            OperationError::HistoryDiscarded { first_missing }
        } else {
            OperationError::HistoryUnavailable { first_missing, discarded_count }
        })
    }

    /// Writes `replica`'s records to a temporary file, and returns it if `header` certifies them.
    async fn download_file(
        &self,
        replica: ReplicaId,
        header: &HistoryHeader,
    ) -> Result<TempPath, DownloadError> {
        let (path, mut file) = create_file(&self.directory, header)?;
        let (mut position, end) = (header.base, header.get_end());
        let mut deadline = Instant::now() + BASE_DOWNLOAD_TIMEOUT;
        while position.sequence < end.sequence {
            let first = position.sequence.next();
            let query = self.cluster.send_query(replica, Query::History { first });
            let Ok(Some(QueryResponse::History { oldest_retained, records })) =
                timeout_at(deadline, query).await
            else {
                return Err(DownloadError::Unavailable);
            };
            if oldest_retained > first {
                return Err(DownloadError::Discarded);
            }
            if records.first().is_none_or(|record| record.sequence != first) {
                return Err(DownloadError::Unavailable);
            }
            for record in records.iter().take_while(|record| record.sequence <= end.sequence) {
                let byte_count = get_encoded_length(record);
                let next =
                    position.append_record(record).filter(|_| byte_count <= MAX_RECORD_BYTES);
                position = next.ok_or(DownloadError::Unavailable)?;
                file.write_value(record)?;
                deadline += Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND);
            }
        }
        if position != end {
            return Err(DownloadError::Unavailable);
        }
        file.finish()?;
        Ok(path)
    }
}

async fn fetch_header(cluster: &RemoteCluster) -> Result<CheckpointHeader> {
    cluster.use_checkpoint(Sequence(0), |header, _| async { Ok(header) }).await
}

/// Writes a first file, which has a checkpoint and no records.
async fn start_archive(
    cluster: &RemoteCluster,
    directory: &Path,
    handle: &File,
) -> Result<HistoryPosition> {
    let checkpoint = fetch_header(cluster).await?;
    let (own, config) =
        (ClusterDirectory::new(directory), checkpoint.to_cluster_config(cluster.id()));
    if own.get_cluster_path().exists() && own.load_cluster()? != config {
        let cause = "it has a cluster.toml but no history; archive into a directory of its own";
        return Err(OperationError::invalid_file(directory, cause));
    }
    own.save_cluster(&config)?;
    let base = HistoryPosition::from_manifest(&checkpoint.manifest);
    let header = HistoryHeader { base, checkpoint };
    let (path, file) = create_file(directory, &header)?;
    file.finish()?;
    publish_file(path, &header, directory, handle)
}

/// The last file was verified when it was written, so its membership is trusted.
fn resume_archive(cluster: &RemoteCluster, last_path: &Path) -> Result<HistoryPosition> {
    let header = HistoryReader::open(last_path)?.header;
    let membership = header.checkpoint.membership();
    let result = header.checkpoint.verify_trust(cluster.id(), membership);
    result.map_err(|error| OperationError::invalid_file(last_path, error))?;
    cluster.adopt_membership(membership);
    Ok(header.get_end())
}

fn create_file(directory: &Path, header: &HistoryHeader) -> Result<(TempPath, ValueWriter)> {
    let file =
        tempfile::NamedTempFile::with_suffix_in(format!(".{TEMPORARY_EXTENSION}"), directory);
    let path =
        file.map_err(OperationError::from_io("create a file in", directory))?.into_temp_path();
    let mut file = ValueWriter::create(&path, FORMAT)?;
    file.write_value(header)?;
    Ok((path, file))
}

/// Durably gives a finished file its name, and returns the archive's new end.
fn publish_file(
    temporary_path: TempPath,
    header: &HistoryHeader,
    directory: &Path,
    handle: &File,
) -> Result<HistoryPosition> {
    let path = get_file_path(directory, header.get_end().sequence);
    let result = temporary_path.persist(&path).map_err(Into::into).and_then(|()| handle.sync_all());
    result.map_err(OperationError::from_io("create", &path))?;
    Ok(header.get_end())
}
