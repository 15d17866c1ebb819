//! `selex client list` and `selex client keys`: print the registry as of a verified checkpoint.

use std::time::Duration;

use anyhow::Context;
use comfy_table::{Table, presets};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use selex_client::Client;
use selex_operations::RemoteCluster;
use selex_types::{ClientId, ClientRecord, Query, QueryResponse, Sequence, resolve_client};
use serde_json::{Value, json};

use crate::Application;
use crate::connection::AdministratorArguments;
use crate::output::print_line;

const COLUMNS: [&str; 9] = [
    "id",
    "name",
    "roles",
    "key_count",
    "administrator",
    "weight",
    "object_count",
    "object_quota",
    "revoked",
];
const KEY_COLUMNS: [&str; 4] = ["public_key", "roles", "read_only", "administrator"];

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    administrator: AdministratorArguments,
    /// Print one JSON object per line
    #[arg(long)]
    json: bool,
}

/// Returns every client, in the order of the identifiers, including all changes accepted so far.
async fn fetch_current_clients(
    administrator: &AdministratorArguments,
) -> anyhow::Result<Vec<(ClientId, ClientRecord)>> {
    fetch_clients(&administrator.connect()?, administrator.get_latest_sequence().await?).await
}

/// Returns the clients of a checkpoint that covers `min_sequence`.
pub async fn fetch_clients(
    cluster: &RemoteCluster,
    min_sequence: Sequence,
) -> anyhow::Result<Vec<(ClientId, ClientRecord)>> {
    let checkpoint = cluster.fetch_checkpoint(min_sequence).await?;
    let tables = checkpoint.snapshot.decode_client_tables()?;
    let clients = tables.iter().flat_map(|table| table.iter());
    let mut clients =
        Vec::from_iter(clients.map(|(id, record)| (*id, ClientRecord::clone(record))));
    clients.sort_unstable_by_key(|(id, _)| *id);
    Ok(clients)
}

/// Returns whether the first 2f + 1 replicas that are ready all state that no number needs [`find_client`].
pub async fn are_numbers_unambiguous(client: &Client, timeout: Duration) -> bool {
    let quorums = client.watch_membership().borrow().quorums();
    let fetch_status = |replica| client.query_replica(replica, Query::Status, timeout);
    let responses = FuturesUnordered::from_iter(quorums.all().iter().map(fetch_status));
    let statements = responses.filter_map(async |response| match response {
        Ok(QueryResponse::Status(status)) if status.is_ready => {
            Some(status.are_numbers_unambiguous)
        }
        _ => None,
    });
    let statements: Vec<bool> = statements.take(quorums.strong()).collect().await;
    statements.len() == quorums.strong() && !statements.contains(&false)
}

/// Returns the client that `text` selects among `clients`, or an unregistered identifier.
pub fn find_client(clients: &[(ClientId, ClientRecord)], text: &str) -> anyhow::Result<ClientId> {
    let named_clients = clients.iter().filter(|(_, record)| record.profile.name == text);
    resolve_client(text, named_clients.map(|&(id, _)| id))?
        .with_context(|| format!("no client has the name {text}; see `client list`"))
}

pub async fn list_clients<A: Application>(arguments: Arguments) -> anyhow::Result<()> {
    let clients = fetch_current_clients(&arguments.administrator).await?;
    let rows = clients.iter().map(|(id, record)| describe_client::<A>(*id, record));
    print_rows(rows, COLUMNS, arguments.json)
}

pub async fn list_keys<A: Application>(client: String, arguments: Arguments) -> anyhow::Result<()> {
    let clients = fetch_current_clients(&arguments.administrator).await?;
    let id = find_client(&clients, &client)?;
    let (_, record) = (clients.iter().find(|(other, _)| *other == id))
        .with_context(|| format!("client {id} is not registered; see `client list`"))?;
    if record.is_revoked {
        eprintln!("warning: client {id} is revoked, so the cluster refuses all its keys");
    }
    let rows = record.iter_keys().map(|(key, access)| {
        json!({
            "public_key": key,
            "roles": list_role_names::<A>(access.roles),
            "read_only": access.is_read_only,
            "administrator": access.is_administrator,
        })
    });
    print_rows(rows, KEY_COLUMNS, arguments.json)
}

fn list_role_names<A: Application>(roles: u32) -> Vec<&'static str> {
    A::ROLES.iter().filter(|(_, bit)| roles & bit != 0).map(|(name, _)| *name).collect()
}

fn print_rows<const N: usize>(
    mut rows: impl Iterator<Item = Value>,
    columns: [&str; N],
    is_json: bool,
) -> anyhow::Result<()> {
    if is_json {
        return rows.try_for_each(print_line);
    }
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(columns);
    table.add_rows(rows.map(|row| columns.map(|column| format_cell(&row[column]))));
    print_line(table.trim_fmt())
}

fn describe_client<A: Application>(id: ClientId, record: &ClientRecord) -> Value {
    let profile = &record.profile;
    json!({
        "id": id,
        "name": profile.name,
        "roles": list_role_names::<A>(profile.roles),
        "administrator": profile.is_administrator,
        "weight": profile.weight,
        "object_count": record.created_object_count,
        "object_quota": profile.object_quota,
        "revoked": record.is_revoked,
        "public_key": profile.key,
        "key_count": record.iter_keys().count(),
    })
}

fn format_cell(value: &Value) -> String {
    match value {
        Value::String(text) => text.escape_debug().to_string(),
        Value::Array(elements) => Vec::from_iter(elements.iter().map(format_cell)).join(","),
        _ => value.to_string(),
    }
}
