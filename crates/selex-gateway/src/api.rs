//! What the command line and the gateway need to know about a service's operations.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use selex_client::{DatasetCallError, DatasetUpload, UploadReport};
use selex_types::Failure;
use serde::Serialize;
use serde::de::DeserializeOwned;
use utoipa::ToSchema;

/// Converts between a service's payloads and replies, and their JSON forms.
pub trait Api: 'static {
    /// The name of the service's program.
    const NAME: &str;
    /// One line, for `--help` and the OpenAPI document.
    const DESCRIPTION: &str;
    /// The program's version.
    const VERSION: &str;
    /// Examples for the OpenAPI document and the gateway's page: a JSON object that maps an
    /// operation's name to an object with a `request` and its `reply`.
    const EXAMPLES: &str = "{}";
    /// A further route of the gateway.
    const REPORT: Option<crate::Report<Self::Operation, Self::Reply>> = None;

    /// What a caller asks for.
    type Operation: Serialize + DeserializeOwned + ToSchema + Send + Sync;
    /// What the service answers.
    type Reply: Serialize + ToSchema;

    /// Returns the payload of `operation`. Equal operations must have equal payloads, because an
    /// idempotency key stands for one payload.
    fn encode_operation(operation: &Self::Operation) -> Bytes;

    /// Returns whether `operation` is certainly a write. A gateway then lets its repeat with an
    /// idempotency key reuse the unresolved request.
    fn is_write(_operation: &Self::Operation) -> bool {
        false
    }

    /// Returns the `max_reply_bytes` of a read's plan, or zero. A gateway paces reads that declare over 1 KiB,
    /// so that their replies do not fill its link.
    fn get_max_reply_bytes(_operation: &Self::Operation) -> u32 {
        0
    }

    /// The inverse of [`Self::encode_operation`].
    fn decode_operation(payload: &[u8]) -> Result<Self::Operation, String>;

    /// Decodes the service's `reply` to `payload`.
    fn decode_reply(payload: &[u8], reply: &[u8]) -> Result<Self::Reply, String>;

    /// Checks or rewrites the JSON of a request before it is parsed. Only the text shows how a
    /// number was written.
    fn normalize_json(json: &str) -> Result<String, String> {
        Ok(json.into())
    }

    /// Returns whether `reply` says that a write was declined, and so changed nothing.
    fn is_rejected(_reply: &Self::Reply) -> bool {
        false
    }

    /// Converts the CSV file at `path` to the bytes of the dataset `name`, with the upload's query
    /// `parameters`. It also returns warnings for the caller, and may block.
    fn convert_csv_dataset(
        name: &str,
        _path: &Path,
        _parameters: &BTreeMap<String, String>,
    ) -> Result<(Vec<u8>, Vec<String>), String> {
        Err(format!("dataset {name} has no CSV form; send it as application/octet-stream"))
    }

    /// Runs an upload of the command line or the gateway. A service may first compare the file with the
    /// cluster's state, which `Service::check_dataset` cannot.
    fn upload_dataset(
        upload: DatasetUpload<'_>,
    ) -> impl Future<Output = Result<UploadReport, DatasetCallError>> + Send {
        upload.send()
    }

    /// Describes why `operation` failed, in the service's terms.
    fn describe_failure(_operation: &Self::Operation, failure: &Failure) -> String {
        failure.to_string()
    }
}
