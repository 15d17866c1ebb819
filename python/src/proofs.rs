//! Proofs of results, and the evidence of demotions. Their outcomes cross as JSON.

use std::path::PathBuf;
use std::time::Duration;

use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use selex_client::{Client, Identity, ProofFetchError};
use selex_config::ClusterDirectory;
use selex_types::{Command, Failure, ProofRefusal, ResultProof, Sequence};
use serde_json::json;

use crate::codec::Codec;
use crate::convert_error;

/// Returns an object whose `result` is the proof's file in hexadecimal, or one with `error` and `message`.
pub async fn fetch_proof(
    client: Client,
    identity: Identity,
    sequence: u64,
    timeout: Duration,
) -> String {
    let error = match client.fetch_proof(&identity, Sequence(sequence), timeout).await {
        Ok(proof) => return json!({ "result": hex::encode(proof.encode_file()) }).to_string(),
        Err(error) => error,
    };
    let kind = match error {
        ProofFetchError::Refused(_, ProofRefusal::OtherClient | ProofRefusal::Unredacted)
        | ProofFetchError::Unauthorized => "unauthorized",
        ProofFetchError::Refused(..) => "discarded",
        ProofFetchError::Timeout { .. } => "timeout",
    };
    json!({"error": kind, "message": error.to_string()}).to_string()
}

/// Like [`fetch_proof`], with the demotions as the `result`.
pub async fn list_wrong_results(client: Client, timeout: Duration) -> String {
    match client.list_wrong_results(timeout).await {
        Ok(demotions) => json!({ "result": demotions }).to_string(),
        Err(error) => json!({"error": "timeout", "message": error.to_string()}).to_string(),
    }
}

/// Returns the JSON of the proof's plain fields, of its operation and of its reply. It raises `OSError`
/// for the cluster file or the program, and `ValueError` for the proof.
#[pyfunction]
pub fn verify_proof(
    cluster_directory: PathBuf,
    proof: &[u8],
    program: Option<PathBuf>,
) -> PyResult<(String, Option<String>, Option<String>)> {
    let config = ClusterDirectory::new(cluster_directory).load_cluster();
    let config = config.map_err(|error| PyOSError::new_err(error.to_string()))?;
    let proof =
        ResultProof::verify_file(proof, config.id, &config.membership).map_err(convert_error)?;
    let codec = Codec::open(program.as_deref()).map_err(PyOSError::new_err)?;
    let (record, mut fields) = (&proof.record, json!(proof.describe_origin()));
    let result = &record.outcome.result;
    fields["sequence"] = json!(record.sequence);
    fields["time_us"] = json!(record.time.0);
    fields["client"] = json!(record.caller.client);
    fields["error"] = json!(result.as_ref().err().map(Failure::to_string));
    let Command::Service(payload) = &record.request.body.command else {
        return Ok((fields.to_string(), None, None));
    };
    let operation = codec.decode_operation(payload).map_err(|it| PyOSError::new_err(it.message))?;
    let reply = result.as_ref().ok().map(|reply| codec.decode_reply(payload, reply));
    let reply = reply.transpose().map_err(|it| PyOSError::new_err(it.message))?;
    Ok((fields.to_string(), Some(operation), reply))
}
