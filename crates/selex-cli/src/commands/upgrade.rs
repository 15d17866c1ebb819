//! `selex upgrade`: shows the versions of all processes, and puts a new revision in force.

use anyhow::ensure;
use selex_client::ClusterStatus;
use selex_types::{AdminCommand, Revision, SupportedVersions, VersionStatus};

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
                let summary = describe_versions(&status);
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
                print_line(match find_revision(&status) == Some(revision) {
                    true => format!("Revision {revision} was already in force."),
                    false => format!("Revision {revision} is in force after sequence {sequence}."),
                })
            }
        }
    })
}

fn iter_versions(status: &ClusterStatus) -> impl Iterator<Item = &VersionStatus> {
    status.replicas.iter().filter_map(|report| Some(&report.status.as_ref()?.versions))
}

/// Returns the newest revision that f + 1 replicas report to be in force.
pub(super) fn find_revision(status: &ClusterStatus) -> Option<u8> {
    let mut revisions: Vec<_> = iter_versions(status).map(|versions| versions.revision).collect();
    revisions.sort_unstable();
    revisions.into_iter().nth_back(status.max_fault_count)
}

/// Says which revision is in force, how far an upgrade is, and how old the clients are.
pub(super) fn describe_versions(status: &ClusterStatus) -> Option<String> {
    let revision = find_revision(status)?;
    let mut text = format!("Revision {revision} is in force.");
    let newest = iter_versions(status).map(|versions| versions.coordinator.max_revision).max()?;
    if newest > revision && newest <= Revision::CURRENT as u8 {
        text += &format!(" The next request puts revision {newest} in force.");
    } else if newest > revision {
        let count = iter_versions(status).filter(|it| it.common_revision >= newest).count();
        text += &match status.replicas.len() {
            total if count < total => {
                format!(" {count} of {total} replicas implement revision {newest}.")
            }
            _ => format!(" All replicas are ready for `selex upgrade activate {newest}`."),
        };
    }
    if let Some(version) = iter_versions(status).filter_map(|it| it.oldest_client_version).min() {
        text += &format!(" The oldest connected client has wire version {version}.");
    }
    Some(text)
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

#[cfg(test)]
mod tests {
    use selex_types::ReplicaStatus;

    use super::*;

    #[test]
    fn summary_follows_an_upgrade_and_ignores_one_false_revision() {
        let describe = |replicas: [(u8, u8); 4]| {
            let reports = replicas.map(|(revision, max_revision)| {
                let mut status = ReplicaStatus::default();
                status.versions.coordinator.max_revision = max_revision;
                (status.versions.revision, status.versions.common_revision) =
                    (revision, max_revision);
                Ok(status)
            });
            describe_versions(&ClusterStatus::compare_reports(reports.into())).unwrap()
        };
        assert_eq!(
            describe([(9, 4), (4, 5), (4, 5), (4, 4)]),
            "Revision 4 is in force. 2 of 4 replicas implement revision 5."
        );
        assert!(describe([(4, 5); 4]).ends_with("ready for `selex upgrade activate 5`."));
        assert_eq!(describe([(5, 5); 4]), "Revision 5 is in force.");
        assert_eq!(
            describe([(3, 4); 4]),
            "Revision 3 is in force. The next request puts revision 4 in force."
        );
    }
}
