//! `selex finish-upgrade`: declares that the keyed calls of releases before 0.4 are resolved.

use selex_config::ADMINISTRATOR_NAME;
use selex_types::AdminCommand;

use crate::connection::{CallerArguments, ClusterArgument};
use crate::outcome::record_admin_result;
use crate::output::print_line;
use crate::runtime::block_on;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    caller: CallerArguments,
}

pub fn run_command(Arguments { cluster, caller }: Arguments) -> anyhow::Result<()> {
    block_on(async {
        let (connection, identity) = caller.connect(cluster.get_directory(), ADMINISTRATOR_NAME)?;
        let call = connection.client.call_admin(&identity, AdminCommand::ResolveEarlierCalls);
        let sequence = record_admin_result(call.await)?.sequence;
        print_line(format_args!("New idempotency keys are accepted after sequence {sequence}."))
    })
}
