//! An upload that a service's program may check against the cluster's state before it is sent.

use std::path::Path;
use std::time::Duration;

use selex_types::{DatasetVersion, Digest};

use crate::{ActiveDataset, CallContext, Client, DatasetCallError, Identity, UploadStep};

/// The arguments of [`Client::upload_dataset`], and what the caller has confirmed.
pub struct DatasetUpload<'a> {
    /// The connection to the cluster.
    pub client: &'a Client,
    /// An administrator.
    pub identity: &'a Identity,
    /// The dataset's name.
    pub name: &'a str,
    /// The file.
    pub path: &'a Path,
    /// The upload fails after this long without progress.
    pub idle_timeout: Duration,
    /// Limits the whole upload: no version becomes active after its timeout or cancellation.
    pub context: CallContext,
    /// Whether the caller confirms a file that the service finds doubtful.
    pub is_confirmed: bool,
    /// Receives the bytes done and their total.
    pub report_progress: Box<dyn Fn(UploadStep, u64, u64) + Send + Sync>,
}

/// The result of a [`DatasetUpload`].
#[derive(Clone, Debug, serde::Serialize)]
pub struct UploadReport {
    /// The version that is in force.
    #[serde(flatten)]
    pub active: ActiveDataset,
    /// The service's description of that version.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub summary: Option<String>,
    /// What the caller should be shown.
    pub warnings: Vec<String>,
}

impl DatasetUpload<'_> {
    /// Uploads and activates the file. Only the workers check it.
    pub async fn send(self) -> Result<UploadReport, DatasetCallError> {
        let active = self.client.send_dataset(self, None).await?;
        Ok(UploadReport { active, summary: None, warnings: Vec::new() })
    }

    /// Like [`Self::send`], for a file that was compared with the active version. It fails instead of
    /// replacing another version than `expected`, which is `None` if none was active, or if the file no longer has `digest`.
    pub async fn replace_version(
        self,
        expected: Option<DatasetVersion>,
        digest: Digest,
    ) -> Result<ActiveDataset, DatasetCallError> {
        self.client.send_dataset(self, Some((expected, digest))).await
    }
}

/// Runs `step`, which precedes the activation of an upload, until the timeout of `context`.
pub async fn run_upload_step<T>(
    context: &CallContext,
    step: impl Future<Output = T>,
) -> Result<T, DatasetCallError> {
    tokio::time::timeout(context.get_remaining_time(), step).await.map_err(|_| {
        DatasetCallError::Unavailable(format!(
            "the upload exceeded its timeout of {:?}. The active version is unchanged; repeat the \
             upload to resume it",
            context.timeout
        ))
    })
}
