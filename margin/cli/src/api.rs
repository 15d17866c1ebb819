//! The JSON forms of the margin service's operations and replies.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use selex_cli::{Api, Report};
use selex_client::{DatasetCallError, DatasetUpload, UploadReport};
use selex_margin::{
    DEFAULT_LISTED_PORTFOLIO_COUNT, MarginError, Operation, RISK_ARRAYS_DATASET, Reply, ReplyBody,
    normalize_json_numbers,
};
use selex_margin_csv::ConvertedArrays;
use selex_types::Failure;

use crate::Margin;

fn create_listing(parameters: &BTreeMap<String, String>) -> Result<Operation, String> {
    let owner = parameters.get("owner").map(|text| text.parse()).transpose();
    let owner = owner.map_err(|error: MarginError| error.to_string())?;
    let cursor = parameters.get("cursor").map_or(Ok(0), |text| {
        text.parse().map_err(|_| format!("cursor is {text:?}; expected a next_cursor"))
    })?;
    Ok(Operation::ListPortfolios { owner, cursor, limit: DEFAULT_LISTED_PORTFOLIO_COUNT })
}

fn expand_listing(reply: Reply) -> (Vec<Operation>, Option<u32>) {
    let ReplyBody::ListPortfolios { portfolios, next_cursor, .. } = reply.body else {
        unreachable!("f + 1 replicas have sent it as the reply to list_portfolios")
    };
    let reads = portfolios.into_iter().map(|portfolio| Operation::GetMargin { portfolio });
    (reads.collect(), next_cursor)
}

fn is_in_deficit(reply: &Reply) -> bool {
    matches!(reply.body, ReplyBody::GetMargin { margin, .. } if margin.compute_deficit().is_some())
}

impl Api for Margin {
    const NAME: &str = "selex";
    const DESCRIPTION: &str = env!("CARGO_PKG_DESCRIPTION");
    const VERSION: &str = env!("CARGO_PKG_VERSION");
    const EXAMPLES: &str = include_str!("examples.json");
    const REPORT: Option<Report<Operation, Reply>> = Some(Report {
        path: "/v1/deficits",
        summary: "Returns the `get_margin` replies of those of an owner's next 1,000 portfolios that are in deficit.",
        parameters: &[
            ("owner", "As for `list_portfolios`."),
            ("cursor", "The `next_cursor` of the previous page."),
        ],
        create_listing,
        expand_listing,
        is_reported: is_in_deficit,
    });

    type Operation = Operation;
    type Reply = Reply;

    fn is_write(operation: &Operation) -> bool {
        !operation.is_read()
    }

    fn get_max_reply_bytes(operation: &Operation) -> u32 {
        operation.get_max_reply_bytes()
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

    async fn upload_dataset(upload: DatasetUpload<'_>) -> Result<UploadReport, DatasetCallError> {
        selex_margin_upload::upload_dataset(upload).await
    }

    fn describe_failure(operation: &Operation, failure: &Failure) -> String {
        operation.describe_failure(failure)
    }
}
