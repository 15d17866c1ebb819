//! Uploads, lists and removes datasets (docs/datasets.md).

use std::collections::BTreeMap;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, SliceRandom};
use selex_dataset::{DatasetConnection, DatasetError, DatasetFile, TRANSFER_TIMEOUT, run_blocking};
use selex_transport::Endpoint;
use selex_types::timing::REFRESH_INTERVAL;
use selex_types::{
    AdminCommand, DatasetEntry, DatasetProgress, DatasetStatement, DatasetTable, DatasetVersion,
    Query, QueryResponse, Quorums, ReplicaId, ReplicaStatus, Sequence, Signed,
};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::delays::MIN_SILENCE_DELAY;
use crate::random::create_generator;
use crate::{CallContext, CallError, Client, DatasetUpload, Identity, run_upload_step};

/// Why an operation on a dataset failed.
#[derive(Debug, thiserror::Error)]
pub enum DatasetCallError {
    /// The name or the file is invalid. The active version is unchanged.
    #[error("{0}")]
    Invalid(String),
    /// An ordered request failed, or its outcome is unknown.
    #[error(transparent)]
    Call(#[from] CallError),
    /// Too few replicas responded or made progress. The active version is unchanged.
    #[error("{0}")]
    Unavailable(String),
}

/// The step of an upload that a report of its progress is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadStep {
    /// The bytes of the file that are hashed.
    Hashing,
    /// The bytes that 2f + 1 replicas have received.
    Transfer,
}

/// The result of an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct ActiveDataset {
    /// The version that has the file's bytes.
    #[serde(flatten)]
    pub version: DatasetVersion,
    /// The requests after this one read it, until the next upload.
    pub sequence: Sequence,
}

/// What f + 1 replicas report after the request `sequence`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DatasetState {
    /// The datasets.
    pub entries: Vec<DatasetEntry>,
    /// The version of the rules that read them.
    pub logic_version: selex_types::LogicVersion,
    /// It follows every request that was accepted before the call.
    pub sequence: Sequence,
}

type Result<T> = std::result::Result<T, DatasetCallError>;

impl Client {
    /// Uploads the file at `path`, and makes it the active version of the dataset `name` once 2f + 1
    /// replicas have it on disk. `identity` must be an administrator. It fails after `idle_timeout`
    /// without progress, and a repeat resumes it. `report_progress` receives the bytes done and their total.
    pub async fn upload_dataset(
        &self,
        identity: &Identity,
        name: &str,
        path: &Path,
        idle_timeout: Duration,
        report_progress: impl Fn(UploadStep, u64, u64) + Send + Sync + 'static,
    ) -> Result<ActiveDataset> {
        let upload = DatasetUpload {
            client: self,
            identity,
            name,
            path,
            idle_timeout,
            context: CallContext::new(Duration::MAX),
            is_confirmed: false,
            report_progress: Box::new(report_progress),
        };
        self.send_dataset(upload, None).await
    }

    /// `reviewed` has the active version and the digest of the file, if those were compared.
    pub(crate) async fn send_dataset(
        &self,
        upload: DatasetUpload<'_>,
        reviewed: Option<(Option<DatasetVersion>, selex_types::Digest)>,
    ) -> Result<ActiveDataset> {
        let DatasetUpload { identity, name, path, idle_timeout, context, report_progress, .. } =
            upload;
        DatasetTable::check_name(name).map_err(DatasetCallError::Invalid)?;
        let (path, report_progress) = (path.to_owned(), Arc::new(report_progress));
        let report = report_progress.clone();
        let report_hashing = move |done, total| report(UploadStep::Hashing, done, total);
        let hashing = run_blocking(move || DatasetFile::hash_source(&path, report_hashing));
        let file = run_upload_step(&context, hashing).await?;
        let file = Arc::new(file.map_err(|error| DatasetCallError::Invalid(error.to_string()))?);
        if reviewed.is_some_and(|(_, digest)| digest != file.content().digest) {
            let cause = "the file has changed since it was checked, and was not uploaded";
            return Err(DatasetCallError::Invalid(cause.into()));
        }
        let command = AdminCommand::StageDataset { name: name.into(), content: file.content() };
        let staged_at =
            self.order_command(identity, command, context.start_step(idle_timeout)).await?;
        let upload = Upload {
            client: self.connect_as(identity),
            endpoint: Endpoint::new(self.cluster_id(), Some(&identity.get_key())),
            name,
            file,
            idle_timeout,
            version: watch::Sender::default(),
            last_error: Mutex::default(),
        };
        let report_transfer = |done, total| report_progress(UploadStep::Transfer, done, total);
        let transfer = upload.wait_for_quorum(staged_at, report_transfer);
        let (version, statements) = tokio::select! {
            result = run_upload_step(&context, transfer) => result??,
            error = upload.send_chunks() => return Err(error),
        };
        let Some(statements) = statements else {
            return Ok(ActiveDataset { version, sequence: staged_at });
        };
        // A later change of the active version unstages `version`, so the activation then fails.
        if let Some((expected, _)) = reviewed {
            let listing = self.list_datasets(identity, idle_timeout);
            let entries = run_upload_step(&context, listing).await??;
            let entry = entries.iter().find(|entry| entry.name == name);
            let active = entry.and_then(|entry| entry.active);
            if active != expected {
                return Err(DatasetCallError::Unavailable(format!(
                    "another command has changed the active version of dataset {name} since the \
                     file was compared with it. This upload has not replaced it; repeat the upload"
                )));
            }
        }
        let command = AdminCommand::ActivateDataset { name: name.into(), version, statements };
        let sequence =
            self.order_command(identity, command, context.start_step(idle_timeout)).await?;
        Ok(ActiveDataset { version, sequence })
    }

    /// Removes the dataset `name`, and returns the request after which none reads it. `identity` must
    /// be an administrator.
    pub async fn remove_dataset(
        &self,
        identity: &Identity,
        name: &str,
        timeout: Duration,
    ) -> Result<Sequence> {
        self.remove_dataset_with(identity, name, CallContext::new(timeout)).await
    }

    /// Like [`Self::remove_dataset`], for a caller that may have waited already, or may leave.
    pub async fn remove_dataset_with(
        &self,
        identity: &Identity,
        name: &str,
        context: CallContext,
    ) -> Result<Sequence> {
        DatasetTable::check_name(name).map_err(DatasetCallError::Invalid)?;
        let command = AdminCommand::RemoveDataset { name: name.into() };
        self.order_command(identity, command, context).await
    }

    /// Returns the datasets that f + 1 replicas report, including every change accepted so far.
    pub async fn list_datasets(
        &self,
        identity: &Identity,
        timeout: Duration,
    ) -> Result<Vec<DatasetEntry>> {
        Ok(self.fetch_dataset_state(identity, timeout).await?.entries)
    }

    /// Like [`Self::list_datasets`], with the logic version.
    pub async fn fetch_dataset_state(
        &self,
        identity: &Identity,
        timeout: Duration,
    ) -> Result<DatasetState> {
        let expiry = sleep(timeout);
        let barrier = self.order_barrier(identity, timeout).await?;
        let mut statuses = pin!(self.poll_statuses(barrier, timeout).take_until(expiry));
        let mut reports = BTreeMap::new();
        while let Some((replica, status)) = statuses.next().await {
            let ReplicaStatus { datasets: entries, logic_version, .. } = status;
            let state = DatasetState { entries, logic_version, sequence: barrier };
            reports.insert(replica, state.clone());
            let match_count = reports.values().filter(|other| **other == state).count();
            if match_count >= self.get_quorums().weak() {
                return Ok(state);
            }
        }
        let message = format!("no f + 1 replicas reported the same datasets in {timeout:?}");
        Err(DatasetCallError::Unavailable(message))
    }

    async fn order_command(
        &self,
        identity: &Identity,
        command: AdminCommand,
        context: CallContext,
    ) -> Result<Sequence> {
        Ok(self
            .send_request_with(&identity.prepare_admin_request(command), context)
            .await?
            .sequence)
    }

    fn get_quorums(&self) -> Quorums {
        self.watch_membership().borrow().quorums()
    }

    /// Yields reports forever, of the replicas that have applied `min_sequence`.
    fn poll_statuses(
        &self,
        min_sequence: Sequence,
        timeout: Duration,
    ) -> impl Stream<Item = (ReplicaId, ReplicaStatus)> {
        let poll_replica = move |replica| {
            Box::pin(stream::unfold(Duration::ZERO, move |mut delay| async move {
                loop {
                    sleep(std::mem::replace(&mut delay, MIN_SILENCE_DELAY)).await;
                    if let Ok(status) = self.get_replica_status(replica, timeout).await
                        && status.applied_sequence >= min_sequence
                    {
                        return Some(((replica, status), delay));
                    }
                }
            }))
        };
        stream::select_all(self.get_quorums().all().iter().map(poll_replica))
    }
}

struct Upload<'a> {
    /// Its connections are authenticated as the administrator.
    client: Client,
    endpoint: Endpoint,
    name: &'a str,
    file: Arc<DatasetFile>,
    idle_timeout: Duration,
    /// What f + 1 replicas report as the version with the file's bytes.
    version: watch::Sender<Option<DatasetVersion>>,
    last_error: Mutex<Option<String>>,
}

impl Upload<'_> {
    /// Returns the version once 2f + 1 replicas have stored it, with their statements unless it is active.
    async fn wait_for_quorum(
        &self,
        staged_at: Sequence,
        report_progress: impl Fn(u64, u64),
    ) -> Result<(DatasetVersion, Option<Vec<Signed<DatasetStatement>>>)> {
        let (quorums, total_bytes) = (self.client.get_quorums(), self.file.content().byte_count);
        let mut statuses = pin!(self.client.poll_statuses(staged_at, self.idle_timeout));
        let (mut reports, mut done_bytes) = (BTreeMap::new(), 0);
        let mut statements = BTreeMap::new();
        let get_deadline = || sleep(self.idle_timeout).deadline();
        let mut deadline: Instant = get_deadline();
        while let Ok(Some((replica, status))) = timeout_at(deadline, statuses.next()).await {
            let report = self.find_progress(&status);
            reports.insert(replica, report.clone());
            let Some((DatasetProgress { version, rejection, .. }, is_active)) = report else {
                continue;
            };
            let is_own = |it: &Signed<_>| it.body == DatasetStatement { replica, version };
            let statement = status.dataset_statements.into_iter().find(is_own);
            statements.extend(statement.map(|statement| (replica, statement)));
            let matching = (reports.values().flatten())
                .filter(|other| (other.0.version, other.1) == (version, is_active));
            let mut matching = Vec::from_iter(matching.map(|(progress, _)| progress));
            if matching.len() >= quorums.weak() {
                self.version.send_replace(Some(version));
            }
            matching.sort_by_key(|progress| std::cmp::Reverse(progress.received_bytes));
            let quorum_bytes = matching.get(quorums.strong() - 1).map(|last| last.received_bytes);
            if let Some(byte_count) = quorum_bytes.filter(|&byte_count| byte_count > done_bytes) {
                (done_bytes, deadline) = (byte_count, get_deadline());
                report_progress(done_bytes, total_bytes);
            }
            matching.retain(|progress| progress.is_stored && progress.rejection == rejection);
            match rejection {
                None if matching.len() >= quorums.strong() && is_active => {
                    return Ok((version, None));
                }
                None if matching.len() >= quorums.strong() => {
                    let (membership, statements) = (
                        self.client.watch_membership(),
                        Vec::from_iter(statements.values().cloned()),
                    );
                    let signers =
                        DatasetStatement::find_signers(&statements, version, &membership.borrow());
                    if signers.len() >= quorums.strong() {
                        return Ok((version, Some(statements)));
                    }
                }
                Some(cause) if matching.len() >= quorums.weak() => {
                    return Err(DatasetCallError::Invalid(format!(
                        "the service refuses the file: {cause}. The active version is unchanged"
                    )));
                }
                _ => {}
            }
        }
        let cause = match reports.values().filter(|report| report.is_none()).count() {
            count if count >= quorums.weak() => Some("another command has replaced it".into()),
            _ => self.last_error.lock().take(),
        };
        Err(DatasetCallError::Unavailable(format!(
            "the upload made no progress for {:?}, with {done_bytes} of {total_bytes} bytes on {} \
             replicas{}. The active version is unchanged; check `status`, and repeat the upload to resume it",
            self.idle_timeout,
            quorums.strong(),
            cause.map_or(String::new(), |cause| format!(" ({cause})")),
        )))
    }

    /// Returns the progress of the version with the file's bytes, and whether it is active.
    fn find_progress(&self, status: &ReplicaStatus) -> Option<(DatasetProgress, bool)> {
        let entry = status.datasets.iter().find(|entry| entry.name == self.name)?;
        let version = entry.iter_versions().find(|other| other.content == self.file.content())?;
        let progress = status.dataset_progress.iter().find(|other| other.version == version)?;
        Some((progress.clone(), entry.active == Some(version)))
    }

    /// Sends one worker after another what it lacks. The workers get most chunks from each other, so
    /// each is sent about once. Returns only if the file cannot be read.
    async fn send_chunks(&self) -> DatasetCallError {
        let mut replicas = Vec::from_iter(self.client.get_quorums().all().iter());
        replicas.shuffle(&mut create_generator());
        let (mut versions, mut replicas) = (self.version.subscribe(), replicas.iter().cycle());
        loop {
            let version = versions.wait_for(Option::is_some).await.ok().and_then(|it| *it);
            let (version, &replica) = version.zip(replicas.next()).expect("both are present");
            let delay = match timeout(TRANSFER_TIMEOUT, self.send_to_replica(replica, version))
                .await
            {
                Ok(Err(error @ (DatasetError::Io { .. } | DatasetError::DamagedFile { .. }))) => {
                    return DatasetCallError::Invalid(error.to_string());
                }
                Ok(Err(error)) => {
                    *self.last_error.lock() = Some(format!("replica {replica}: {error}"));
                    MIN_SILENCE_DELAY
                }
                // The next worker needs time to get the last chunks from this one.
                Ok(Ok(())) | Err(_) => REFRESH_INTERVAL,
            };
            sleep(delay).await;
        }
    }

    async fn send_to_replica(
        &self,
        replica: ReplicaId,
        version: DatasetVersion,
    ) -> std::result::Result<(), DatasetError> {
        let workers =
            match self.client.query_replica(replica, Query::Workers, TRANSFER_TIMEOUT).await {
                Ok(QueryResponse::Workers(workers)) => workers,
                _ => Vec::new(),
            };
        let worker = workers.choose(&mut create_generator()).ok_or(DatasetError::NoWorker)?;
        let connection = DatasetConnection::connect(&self.endpoint, worker).await?;
        connection.upload_file(&self.file, version.number).await
    }
}
