//! `selex call`: sends one request to the service, and prints the accepted reply.

use std::fmt::Display;

use selex_client::{CallError, Rejection};
use selex_types::{Failure, IdempotencyKey, RequestOptions};
use serde_json::Value;

use crate::Application;
use crate::connection::{CallerArguments, ClusterArgument};
use crate::outcome::Outcome;
use crate::output::print_line;
use crate::runtime::block_on;

/// Without --as or --key-file, it calls as the service's default client for the operation.
#[derive(clap::Args)]
#[command(
    after_help = "Exit status: 0 for a read, or a write that took effect now or earlier; 3 if it was \
    rejected; 4 if it never takes effect; 5 if its outcome is unknown."
)]
pub struct Arguments<A: Application> {
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    caller: CallerArguments,
    /// Print the reply as JSON
    #[arg(long, global = true)]
    json: bool,
    /// Have one effect, however often this client repeats the call with this key within 24 hours
    #[arg(long, global = true, value_name = "KEY", value_parser = IdempotencyKey::parse)]
    idempotency_key: Option<IdempotencyKey>,
    #[command(subcommand)]
    operation: A::CallArguments,
}

pub fn run_command<A: Application>(arguments: Arguments<A>) -> anyhow::Result<()> {
    let Arguments { cluster, caller, json, idempotency_key, operation } = arguments;
    let (operation, directory) = (operation.into(), cluster.get_directory());
    let payload = A::encode_operation(&operation);
    block_on(async {
        let (connection, identity) =
            caller.connect(directory, A::get_default_caller(&operation))?;
        let options = RequestOptions { idempotency_key, ..Default::default() };
        let result = connection.client.call_with(&identity, payload.clone(), options).await;
        let accepted = result.map_err(|error| convert_error::<A>(&operation, options, error))?;
        // The request was executed, so no later error may suggest that it was not.
        let reply = A::decode_reply(&payload, &accepted.reply).map_err(|cause| {
            Outcome::Unknown.with_message(format!(
                "the request was executed, but its reply is unreadable: {cause}"
            ))
        })?;
        let printing = print_reply(&reply, json);
        if A::is_rejected(&reply) {
            return Err(Outcome::Rejected.with_message("rejected: the request changed nothing"));
        }
        printing.map_err(|error| {
            Outcome::Unknown.with_message(format!("the request was executed, but: {error:#}"))
        })
    })
}

fn convert_error<A: Application>(
    operation: &A::Operation,
    options: RequestOptions,
    error: CallError,
) -> anyhow::Error {
    let has_key = options.idempotency_key.is_some();
    match &error {
        CallError::Rejected(Rejection::NumberReused | Rejection::Failed { failure: Failure::IdempotencyKeyQuotaExceeded, .. })
        | CallError::Expired { .. } => Outcome::NeverTakesEffect.with_message(error),
        CallError::Rejected(Rejection::Failed { failure, .. }) => {
            Outcome::Rejected.with_message(format!("rejected: {}", A::describe_failure(operation, failure)))
        }
        CallError::Rejected(Rejection::Invalid(_)) => Outcome::Rejected.with_message(error),
        CallError::Unauthorized { .. } => Outcome::NeverTakesEffect.with_message(error),
        CallError::Overloaded { .. } | CallError::OutcomeUnknown(_) if has_key => Outcome::Unknown.with_message(error),
        CallError::Overloaded { .. } | CallError::OutcomeUnknown(_) => Outcome::Unknown.with_message(format!(
            "{error}. A second call is a new request; only one with --idempotency-key can be repeated safely"
        )),
    }
}

fn print_reply(reply: &impl serde::Serialize, is_json: bool) -> anyhow::Result<()> {
    // A `Value` cannot hold an integer of over 64 bits, but JSON text can.
    match serde_json::to_value(reply) {
        Ok(value) if !is_json => print_value("", &value),
        _ => print_line(serde_json::to_string(reply)?),
    }
}

/// Prints one line per field, and one per element of a list.
fn print_value(name: &str, value: &Value) -> anyhow::Result<()> {
    let print_row = |value: &dyn Display| print_line(format_args!("{name:32}{value}"));
    match value {
        Value::Object(fields) => fields.iter().try_for_each(|(key, field)| {
            print_value(format!("{name}.{key}").trim_start_matches('.'), field)
        }),
        Value::Array(elements) => elements.iter().try_for_each(|element| print_row(element)),
        Value::String(text) => print_row(text),
        _ => print_row(value),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn reply_with_an_integer_of_over_64_bits_is_printed() {
        super::print_reply(&[u128::MAX], false).unwrap();
    }
}
