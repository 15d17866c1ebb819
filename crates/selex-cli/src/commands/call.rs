//! `selex call`: sends one request to the service, and prints the accepted reply.

use std::fmt::Display;

use serde_json::Value;

use crate::Application;
use crate::connection::{CallerArguments, ClusterArgument};
use crate::output::print_line;
use crate::runtime::block_on;

/// Without --as or --key-file, it calls as the service's default client for the operation.
#[derive(clap::Args)]
pub struct Arguments<A: Application> {
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    caller: CallerArguments,
    /// Print the reply as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    operation: A::CallArguments,
}

pub fn run_command<A: Application>(arguments: Arguments<A>) -> anyhow::Result<()> {
    let operation = arguments.operation.into();
    let default_name = A::get_default_caller(&operation);
    block_on(async {
        let directory = arguments.cluster.get_directory();
        let (connection, identity) = arguments.caller.connect(directory, default_name)?;
        let payload = A::encode_operation(&operation);
        let accepted = connection.client.call(&identity, payload.clone()).await?;
        let reply = A::decode_reply(&payload, &accepted.reply).map_err(anyhow::Error::msg)?;
        if arguments.json {
            print_line(serde_json::to_string(&reply)?)
        } else {
            print_value("", &serde_json::to_value(reply)?)
        }
    })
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
