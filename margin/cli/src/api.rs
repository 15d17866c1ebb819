//! The JSON forms of the margin service's operations and replies.

use bytes::Bytes;
use selex_cli::Api;
use selex_margin::{Operation, Reply, normalize_json_numbers};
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

    fn describe_failure(operation: &Operation, failure: &Failure) -> String {
        operation.describe_failure(failure)
    }
}
