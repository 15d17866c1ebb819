//! `selex upgrade`: shows the versions of all processes, and puts a new revision in force.

use anyhow::ensure;
use selex_client::ClusterStatus;
use selex_types::{AdminCommand, SupportedVersions, VersionStatus};

use super::logic::activate_version;
use crate::connection::{CallerArguments, ClusterArgument, Connection, DEFAULT_TIMEOUT};
use crate::output::{print_line, print_table};
use crate::runtime::block_on;

const COLUMN_NAMES: [&str; 8] = [
    "REPLICA",
    "PROCESS",
    "REVISION",
    "IMPLEMENTS",
    "CLIENT WIRE",
    "PEER WIRE",
    "WORKER WIRE",
    "OLDEST CLIENT",
];

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the revision in force, and the versions that each coordinator and worker implements
    Show(ClusterArgument),
    /// Put the rules and disk formats of a revision in force. Older builds then refuse to run
    ///
    /// This cannot be undone. Calls as `administrator` by default.
    Activate {
        revision: u8,
        #[command(flatten)]
        cluster: ClusterArgument,
        #[command(flatten)]
        caller: CallerArguments,
        /// Also if that stops replicas whose builds lack the revision
        #[arg(long)]
        force: bool,
    },
}

pub fn run_command(Arguments { action }: Arguments) -> anyhow::Result<()> {
    block_on(async {
        match action {
            Action::Show(cluster) => {
                let connection = Connection::open(cluster.get_directory(), DEFAULT_TIMEOUT)?;
                let status = connection.fetch_status().await;
                print_table(&COLUMN_NAMES, list_rows(&status))?;
                let summary = status.describe_versions();
                ensure!(
                    summary.is_some(),
                    "too few replicas agree on the revision; see `selex status`"
                );
                summary.into_iter().try_for_each(print_line)
            }
            Action::Activate { revision, cluster, caller, force } => {
                let (status, sequence) = activate_version(
                    cluster,
                    caller,
                    force,
                    AdminCommand::SetRevision { revision },
                    &format!("revision {revision}"),
                    |status| status.versions.common_revision >= revision,
                )
                .await?;
                print_line(match status.find_revision() == Some(revision) {
                    true => format!("Revision {revision} was already in force."),
                    false => format!("Revision {revision} is in force after sequence {sequence}."),
                })
            }
        }
    })
}

fn list_rows(status: &ClusterStatus) -> Vec<Vec<String>> {
    let mut rows = Vec::new();
    for report in &status.replicas {
        let replica = report.replica.to_string();
        let Some(VersionStatus { revision, coordinator, workers, oldest_client_version, .. }) =
            report.status.as_ref().map(|status| &status.versions)
        else {
            rows.push(vec![replica, "unreachable".into()]);
            continue;
        };
        let create_row = |process: String, supported: &SupportedVersions, is_coordinator| {
            let SupportedVersions { max_revision, client, peer, worker } = supported;
            let (client, oldest_client) = match is_coordinator {
                true => (client.to_string(), oldest_client_version.map(|it| it.to_string())),
                false => Default::default(),
            };
            vec![
                replica.clone(),
                process,
                revision.to_string(),
                max_revision.to_string(),
                client,
                peer.to_string(),
                worker.to_string(),
                oldest_client.unwrap_or_default(),
            ]
        };
        rows.push(create_row("coordinator".into(), coordinator, true));
        rows.extend(workers.iter().map(|(id, it)| create_row(format!("worker {id}"), it, false)));
    }
    rows
}
