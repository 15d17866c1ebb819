//! The datasets of a backup or an archive: one file for each digest, with the dataset's bytes.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use selex_dataset::{DatasetConnection, DatasetError, DatasetFile, TRANSFER_TIMEOUT, run_blocking};
use selex_types::timing::POLL_INTERVAL;
use selex_types::{
    AdminCommand, Command, DatasetContent, HistoryRecord, Query, QueryResponse, ReplicaId,
};
use tokio::time::{sleep, timeout};

use crate::RemoteCluster;
use crate::error::{OperationError, Result};

pub(crate) const DIRECTORY_NAME: &str = "datasets";

/// Returns the file of `content` in the backup or archive at `directory`.
pub(crate) fn get_dataset_path(directory: &Path, content: DatasetContent) -> PathBuf {
    directory.join(DIRECTORY_NAME).join(content.digest.to_string())
}

/// Fails unless the backup or archive at `directory` has an intact file of `content`.
pub(crate) fn verify_dataset(directory: &Path, content: DatasetContent) -> Result<()> {
    let path = get_dataset_path(directory, content);
    DatasetFile::new(path.clone(), content).require_complete()?;
    let byte_count = path.metadata().map_err(OperationError::from_io("read", &path))?.len();
    if byte_count != content.byte_count {
        let cause = format!("it has {byte_count} bytes; expected {}", content.byte_count);
        return Err(OperationError::invalid_file(&path, cause));
    }
    Ok(())
}

/// Returns the dataset that `record` has made active.
pub(crate) fn find_activated_content(record: &HistoryRecord) -> Option<DatasetContent> {
    match (&record.request.body.command, &record.outcome.result) {
        (Command::Admin(command), Ok(_)) => match **command {
            AdminCommand::ActivateDataset { version, .. } => Some(version.content),
            _ => None,
        },
        _ => None,
    }
}

impl RemoteCluster {
    /// Puts `content` durably into the backup or archive at `directory`, or completes it there.
    /// `report_progress` is called after each chunk.
    pub(crate) async fn download_dataset(
        &self,
        directory: &Path,
        content: DatasetContent,
        report_progress: impl FnMut(),
    ) -> Result<()> {
        self.download_dataset_file(get_dataset_path(directory, content), content, report_progress)
            .await
    }

    /// Puts `content` durably into the file at `path`, or completes it there.
    pub async fn download_dataset_file(
        &self,
        path: PathBuf,
        content: DatasetContent,
        mut report_progress: impl FnMut(),
    ) -> Result<()> {
        if path.metadata().is_ok_and(|metadata| metadata.len() > content.byte_count) {
            let file = std::fs::File::options().write(true).open(&path);
            let result = file.and_then(|file| file.set_len(content.byte_count));
            result.map_err(OperationError::from_io("truncate", &path))?;
        }
        let file = Arc::new(DatasetFile::new(path, content));
        let (replicas, mut progress_at) = (self.get_quorums().all(), Instant::now());
        for round in 0.. {
            let target = file.clone();
            if (round == 0 || file.list_missing_chunks().is_empty())
                && run_blocking(move || target.verify_file()).await?
            {
                return Ok(());
            }
            if round > 0 && progress_at.elapsed() > self.timeout {
                break;
            }
            for replica in replicas.iter().take_while(|_| !file.list_missing_chunks().is_empty()) {
                let record_progress = || {
                    progress_at = Instant::now();
                    report_progress();
                };
                let download = self.download_from_replica(replica, round, &file, record_progress);
                if let Ok(Err(error @ DatasetError::Io { .. })) =
                    timeout(TRANSFER_TIMEOUT, download).await
                {
                    return Err(error.into());
                }
            }
            sleep(POLL_INTERVAL).await;
        }
        Err(OperationError::DatasetUnavailable { content, timeout: self.timeout })
    }

    /// Returns the verified first chunk of `content`, from the replica that delivers it first.
    pub async fn fetch_first_dataset_chunk(&self, content: DatasetContent) -> Result<bytes::Bytes> {
        let fetch_from_replica = |replica| {
            Box::pin(async move {
                let mut round = 0;
                loop {
                    let fetch = async {
                        self.connect_to_worker(replica, round)
                            .await?
                            .fetch_first_chunk(content)
                            .await
                    };
                    if let Ok(Ok(chunk)) = timeout(TRANSFER_TIMEOUT, fetch).await {
                        return chunk;
                    }
                    round += 1;
                    sleep(POLL_INTERVAL).await;
                }
            })
        };
        let fetches =
            futures::future::select_all(self.get_quorums().all().iter().map(fetch_from_replica));
        let result = timeout(self.timeout, fetches).await.map(|(chunk, ..)| chunk);
        result.map_err(|_| OperationError::DatasetUnavailable { content, timeout: self.timeout })
    }

    async fn download_from_replica(
        &self,
        replica: ReplicaId,
        round: usize,
        file: &Arc<DatasetFile>,
        report_progress: impl FnMut(),
    ) -> Result<(), DatasetError> {
        self.connect_to_worker(replica, round).await?.download_file(file, report_progress).await
    }

    /// Each `round` selects the next worker of `replica`.
    async fn connect_to_worker(
        &self,
        replica: ReplicaId,
        round: usize,
    ) -> Result<DatasetConnection, DatasetError> {
        let Some(QueryResponse::Workers(workers)) = self.send_query(replica, Query::Workers).await
        else {
            return Err(DatasetError::NoWorker);
        };
        let worker = workers.get(round % workers.len().max(1)).ok_or(DatasetError::NoWorker)?;
        DatasetConnection::connect(&self.endpoint, worker).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extended_file_fails_verification() {
        let directory = tempfile::tempdir().unwrap();
        let source = directory.path().join("source");
        std::fs::write(&source, "rates").unwrap();
        let file = DatasetFile::hash_source(&source, |_, _| {}).unwrap();
        let path = get_dataset_path(directory.path(), file.content());
        file.copy_to([path.clone()]).unwrap();
        verify_dataset(directory.path(), file.content()).unwrap();
        std::fs::write(path, "rates+").unwrap();
        let error = verify_dataset(directory.path(), file.content()).unwrap_err();
        assert!(error.to_string().contains("it has 6 bytes; expected 5"), "{error}");
    }
}
