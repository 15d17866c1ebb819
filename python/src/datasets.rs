//! The operations on datasets, whose outcomes cross as JSON.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use pyo3::prelude::*;
use selex_client::{Client, DatasetCallError, Identity};
use selex_margin_csv::ConvertedArrays;
use serde_json::json;

/// Converts the CSV file at `source_path` to the dataset at `output_path`, and returns the warnings.
#[pyfunction]
pub fn convert_risk_arrays(
    python: Python<'_>,
    source_path: PathBuf,
    output_path: PathBuf,
    parameters: BTreeMap<String, String>,
) -> PyResult<Vec<String>> {
    python.detach(|| {
        let arrays = ConvertedArrays::read_upload(&source_path, &parameters)
            .map_err(crate::convert_error)?;
        std::fs::write(output_path, arrays.bytes)?;
        Ok(arrays.skipped_rows)
    })
}

/// Uploads `path` as the dataset `name`. Without `path` it removes that dataset, and without `name` it
/// lists all. Returns an object with `result`, or one with `error` and `message`.
pub async fn call_dataset_operation(
    client: Client,
    identity: Identity,
    name: Option<String>,
    path: Option<PathBuf>,
    timeout: Duration,
) -> String {
    let result = match (name, path) {
        (Some(name), Some(path)) => {
            let upload = client.upload_dataset(&identity, &name, &path, timeout, |_, _, _| {});
            upload.await.map(|active| json!(active.version))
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
