//! The readable form of a record of the history, and of a proof.

use selex_types::{AdminCommand, ClientId, Command, Failure, HistoryRecord, ResultProof, Sequence};
use serde::Serialize;

use crate::Api;

/// A request and its outcome in JSON. Absent fields are left out.
#[derive(Serialize)]
#[serde(bound = "")]
pub struct RecordDescription<'a, A: Api> {
    sequence: Sequence,
    /// The block time, in microseconds since 1970.
    time_us: u64,
    /// The running time, by which retention and reservations end.
    running_time_us: u64,
    client: ClientId,
    #[serde(skip_serializing_if = "Option::is_none")]
    operation: Option<A::Operation>,
    #[serde(skip_serializing_if = "Option::is_none")]
    command: Option<EngineCommand<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reply: Option<A::Reply>,
    /// The earlier request with the same idempotency key, whose reply this one got.
    #[serde(skip_serializing_if = "Option::is_none")]
    repeats_sequence: Option<Sequence>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

#[derive(Serialize)]
#[serde(tag = "command", rename_all = "snake_case")]
enum EngineCommand<'a> {
    Barrier,
    #[serde(untagged)]
    Admin(&'a AdminCommand),
}

impl<'a, A: Api> RecordDescription<'a, A> {
    pub fn new(record: &'a HistoryRecord) -> Result<Self, String> {
        let result = &record.outcome.result;
        let mut description = Self {
            sequence: record.sequence,
            time_us: record.time.0,
            running_time_us: record.running_time.0,
            client: record.caller.client,
            operation: None,
            command: None,
            reply: None,
            repeats_sequence: None,
            error: None,
        };
        match &record.request.body.command {
            Command::Service(payload) => {
                let operation = description.operation.insert(A::decode_operation(payload)?);
                match result {
                    Ok(reply) => description.reply = Some(A::decode_reply(payload, reply)?),
                    Err(Failure::Repeated { sequence, .. }) => {
                        description.repeats_sequence = Some(*sequence)
                    }
                    Err(failure) => {
                        description.error = Some(A::describe_failure(operation, failure))
                    }
                }
            }
            Command::Admin(command) => {
                description.command = Some(EngineCommand::Admin(command));
                description.error = result.as_ref().err().map(Failure::to_string);
            }
            Command::Barrier => description.command = Some(EngineCommand::Barrier),
            Command::Acknowledge => {}
        }
        Ok(description)
    }
}

/// What a verified proof shows, in JSON.
#[derive(Serialize)]
#[serde(bound = "")]
pub struct ProofDescription<'a, A: Api> {
    #[serde(flatten)]
    record: RecordDescription<'a, A>,
    #[serde(flatten)]
    origin: selex_types::ProofOrigin,
}

impl<'a, A: Api> ProofDescription<'a, A> {
    pub fn new(proof: &'a ResultProof) -> Result<Self, String> {
        let record = RecordDescription::new(&proof.record).map_err(|cause| {
            format!("the proof is valid, but {} cannot decode its request: {cause}", A::NAME)
        })?;
        Ok(Self { record, origin: proof.describe_origin() })
    }
}
