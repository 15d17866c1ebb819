//! The operations on datasets, whose outcomes cross as JSON.

use std::collections::BTreeMap;
use std::os::fd::{IntoRawFd, RawFd};
use std::path::PathBuf;
use std::time::Duration;

use pyo3::prelude::*;
use selex_client::{CallContext, Client, DatasetCallError, DatasetUpload, Identity};
use selex_filesystem::TemporaryFile;
use selex_margin_csv::ConvertedArrays;
use serde_json::json;

/// Converts the CSV file at `source_path` to a dataset in an unnamed file. Returns a descriptor of that,
/// which the caller closes, and the warnings.
#[pyfunction]
pub fn convert_risk_arrays(
    python: Python<'_>,
    source_path: PathBuf,
    temporary_directory: PathBuf,
    parameters: BTreeMap<String, String>,
) -> PyResult<(RawFd, Vec<String>)> {
    python.detach(|| {
        let arrays = ConvertedArrays::read_upload(&source_path, &parameters)
            .map_err(crate::convert_error)?;
        let file = TemporaryFile::create(&temporary_directory, &arrays.bytes)?;
        Ok((file.file().try_clone()?.into_raw_fd(), arrays.skipped_rows))
    })
}

/// The file of an upload.
pub struct UploadedFile {
    pub path: PathBuf,
    pub is_confirmed: bool,
    /// Whether the client is one of the margin service.
    pub is_margin: bool,
}

/// Uploads `file` as the dataset `name`. Without `file` it removes that dataset, and without `name` it
/// lists all. Returns an object with `result`, or one with `error` and `message`.
pub async fn call_dataset_operation(
    client: Client,
    identity: Identity,
    name: Option<String>,
    file: Option<UploadedFile>,
    timeout: Duration,
) -> String {
    let result = match (name, file) {
        (Some(name), Some(UploadedFile { path, is_confirmed, is_margin })) => {
            let upload = DatasetUpload {
                client: &client,
                identity: &identity,
                name: &name,
                path: &path,
                idle_timeout: timeout,
                context: CallContext::new(Duration::MAX),
                is_confirmed,
                report_progress: Box::new(|_, _, _| {}),
            };
            // The margin service's own program may be the codec too.
            let report = match is_margin || name == selex_margin::RISK_ARRAYS_DATASET {
                true => selex_margin_upload::upload_dataset(upload).await,
                false => upload.send().await,
            };
            report.map(|report| json!(report))
        }
        (Some(name), None) => {
            client.remove_dataset(&identity, &name, timeout).await.map(|sequence| json!(sequence))
        }
        (None, _) => client.list_datasets(&identity, timeout).await.map(|entries| json!(entries)),
    };
    let error = match result {
        Ok(result) => return json!({ "result": result }).to_string(),
        Err(error) => error,
    };
    let kind = match &error {
        DatasetCallError::Invalid(_) => "rejected",
        DatasetCallError::Call(error) => error.get_code(),
        DatasetCallError::Unavailable(_) => "timeout",
    };
    json!({"error": kind, "message": error.to_string()}).to_string()
}
