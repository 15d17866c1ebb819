//! `selex client list` and `selex client keys`: print the registry as of a verified checkpoint.

use anyhow::{Context, bail};
use comfy_table::{Table, presets};
use selex_operations::RemoteCluster;
use selex_types::{ClientId, ClientRecord, Sequence};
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

/// Returns `None` if `text` is a name, such as `007`.
pub fn parse_client_id(text: &str) -> Option<ClientId> {
    text.parse().ok().filter(|id: &ClientId| id.to_string() == text)
}

/// An import and releases before 0.4 allow several clients with one `name`.
pub fn find_named_client(
    clients: &[(ClientId, ClientRecord)],
    name: &str,
) -> anyhow::Result<ClientId> {
    match Vec::from_iter(clients.iter().filter(|(_, record)| record.profile.name == name))[..] {
        [] => bail!("no client has the name {name}; see `client list`"),
        [&(id, _)] => Ok(id),
        _ => bail!("several clients have the name {name}; pass an identifier"),
    }
}

pub async fn list_clients<A: Application>(arguments: Arguments) -> anyhow::Result<()> {
    let clients = fetch_current_clients(&arguments.administrator).await?;
    let rows = clients.iter().map(|(id, record)| describe_client::<A>(*id, record));
    print_rows(rows, COLUMNS, arguments.json)
}

pub async fn list_keys<A: Application>(client: String, arguments: Arguments) -> anyhow::Result<()> {
    let clients = fetch_current_clients(&arguments.administrator).await?;
    let id = parse_client_id(&client).map_or_else(|| find_named_client(&clients, &client), Ok)?;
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
