//! The JSON forms of the margin service's operations and replies.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use selex_cli::Api;
use selex_margin::{Operation, RISK_ARRAYS_DATASET, Reply, normalize_json_numbers};
use selex_margin_csv::ConvertedArrays;
use selex_types::Failure;

use crate::Margin;

impl Api for Margin {
    const NAME: &str = "selex";
    const DESCRIPTION: &str = env!("CARGO_PKG_DESCRIPTION");
    const VERSION: &str = env!("CARGO_PKG_VERSION");
    const EXAMPLES: &str = include_str!("examples.json");

    type Operation = Operation;
    type Reply = Reply;

    fn is_write(operation: &Operation) -> bool {
        !operation.is_read()
    }

    fn encode_operation(operation: &Operation) -> Bytes {
        operation.encode()
    }

    fn normalize_json(json: &str) -> Result<String, String> {
        normalize_json_numbers(json).map_err(|error| error.to_string())
    }

    fn decode_operation(payload: &[u8]) -> Result<Operation, String> {
        Operation::decode(payload).map_err(|error| error.to_string())
    }

    fn decode_reply(payload: &[u8], reply: &[u8]) -> Result<Reply, String> {
        Reply::decode_for_payload(payload, reply).map_err(|error| error.to_string())
    }

    fn is_rejected(reply: &Reply) -> bool {
        reply.is_rejected()
    }

    fn convert_csv_dataset(
        name: &str,
        path: &Path,
        parameters: &BTreeMap<String, String>,
    ) -> Result<(Vec<u8>, Vec<String>), String> {
        if name != RISK_ARRAYS_DATASET {
            return Err(format!("only the dataset {RISK_ARRAYS_DATASET} has a CSV form"));
        }
        ConvertedArrays::read_upload(path, parameters).map(|it| (it.bytes, it.skipped_rows))
    }

    fn describe_failure(operation: &Operation, failure: &Failure) -> String {
        operation.describe_failure(failure)
    }
}
