//! `selex client list`: prints the registry as of a verified checkpoint.

use comfy_table::{Table, presets};
use selex_types::{ClientId, ClientRecord};
use serde_json::{Value, json};

use crate::Application;
use crate::connection::AdministratorArguments;
use crate::output::print_line;

const COLUMNS: [&str; 8] =
    ["id", "name", "roles", "administrator", "weight", "object_count", "object_quota", "revoked"];

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    administrator: AdministratorArguments,
    /// Print one JSON object per line, with the public key
    #[arg(long)]
    json: bool,
}

/// Returns every client, in the order of the identifiers, including all changes accepted so far.
async fn fetch_clients(
    administrator: &AdministratorArguments,
) -> anyhow::Result<Vec<(ClientId, ClientRecord)>> {
    let cluster = administrator.connect()?;
    let checkpoint = cluster.fetch_checkpoint(administrator.get_latest_sequence().await?).await?;
    let tables = checkpoint.snapshot.decode_client_tables()?;
    let clients = tables.iter().flat_map(|table| table.iter());
    let mut clients =
        Vec::from_iter(clients.map(|(id, record)| (*id, ClientRecord::clone(record))));
    clients.sort_unstable_by_key(|(id, _)| *id);
    Ok(clients)
}

pub async fn list_clients<A: Application>(arguments: Arguments) -> anyhow::Result<()> {
    let clients = fetch_clients(&arguments.administrator).await?;
    let mut rows = clients.iter().map(|(id, record)| describe_client::<A>(*id, record));
    if arguments.json {
        return rows.try_for_each(print_line);
    }
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(COLUMNS);
    table.add_rows(rows.map(|row| COLUMNS.map(|column| format_cell(&row[column]))));
    print_line(table.trim_fmt())
}

fn describe_client<A: Application>(id: ClientId, record: &ClientRecord) -> Value {
    let profile = &record.profile;
    let roles = A::ROLES.iter().filter(|(_, bit)| profile.roles & bit != 0);
    json!({
        "id": id,
        "name": profile.name,
        "roles": Vec::from_iter(roles.map(|(name, _)| name)),
        "administrator": profile.is_administrator,
        "weight": profile.weight,
        "object_count": record.created_object_count,
        "object_quota": profile.object_quota,
        "revoked": record.is_revoked,
        "public_key": profile.key,
    })
}

fn format_cell(value: &Value) -> String {
    match value {
        Value::String(text) => text.escape_debug().to_string(),
        Value::Array(elements) => Vec::from_iter(elements.iter().map(format_cell)).join(","),
        _ => value.to_string(),
    }
}
