//! An upload that a service's program may check against the cluster's state before it is sent.

use std::path::Path;
use std::time::Duration;

use crate::{ActiveDataset, Client, DatasetCallError, Identity, UploadStep};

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
        let Self { client, identity, name, path, idle_timeout, report_progress, .. } = self;
        let active = client.upload_dataset(identity, name, path, idle_timeout, report_progress);
        Ok(UploadReport { active: active.await?, summary: None, warnings: Vec::new() })
    }
}
