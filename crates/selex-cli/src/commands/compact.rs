//! `selex compact`: frees the space of expired entries in the objects' growing tables.

use futures::{StreamExt, stream};
use selex_types::limits::PAGE_BYTES;
use selex_types::{AdminCommand, ObjectEntry, Sequence, Snapshot};

use crate::connection::AdministratorArguments;
use crate::outcome::record_admin_result;
use crate::output::print_line;
use crate::progress::Progress;
use crate::runtime::block_on;

/// No overload delays an administrator's commands, so few are in progress.
const CONCURRENT_COMMAND_COUNT: usize = 8;
/// A smaller node takes less space than its rows in the replicas' indexes.
const MIN_NODE_BYTES: u64 = 256;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    administrator: AdministratorArguments,
}

pub fn run_command(Arguments { administrator }: Arguments) -> anyhow::Result<()> {
    block_on(async {
        let cluster = administrator.connect()?;
        let before = cluster.fetch_checkpoint(administrator.get_latest_sequence().await?).await?;
        let first_retained = before.snapshot.control().rules.key_horizon.first_retained;
        let nodes = iter_nodes(&before.snapshot).filter(|node| may_shrink(node, first_retained));
        let nodes = Vec::from_iter(nodes.map(|node| node.object));
        let (connection, identity) = administrator.connect_as_caller()?;
        let calls = stream::iter(&nodes).map(|&node| {
            connection.client.call_admin(&identity, AdminCommand::CompactTableNode { node })
        });
        let mut results = calls.buffer_unordered(CONCURRENT_COMMAND_COUNT);
        let (progress, mut done_count) = (Progress::new("table nodes"), 0);
        while let Some(result) = results.next().await {
            record_admin_result(result)?;
            done_count += 1;
            progress.set_counts(done_count, nodes.len() as u64);
        }
        drop(progress);
        connection.close_sessions(&identity).await;
        let after = cluster.fetch_checkpoint(administrator.get_latest_sequence().await?).await?;
        let [old_mb, new_mb] = [&before, &after].map(|checkpoint| {
            let sizes = iter_nodes(&checkpoint.snapshot).map(|it| it.size_class.get_byte_count());
            sizes.sum::<u64>() as f64 / 1e6
        });
        print_line(format_args!(
            "Examined {done_count} table nodes. The tables had about {old_mb:.1} MB, and have \
             {new_mb:.1} MB."
        ))
    })
}

fn iter_nodes(snapshot: &Snapshot) -> impl Iterator<Item = ObjectEntry> {
    snapshot.iter_objects().filter(|entry| entry.object.is_object_table_node())
}

/// Insertions remove the expired entries of a node of one page, so it counts only after a day without one.
fn may_shrink(node: &ObjectEntry, first_retained: Sequence) -> bool {
    let byte_count = node.size_class.get_byte_count();
    byte_count > PAGE_BYTES as u64 || (byte_count > MIN_NODE_BYTES && node.version < first_retained)
}
