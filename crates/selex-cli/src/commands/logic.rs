//! `selex logic`: shows or changes the version of the service's logic that is in force.

use anyhow::{Context, ensure};
use selex_client::ClusterStatus;
use selex_types::{AdminCommand, LogicVersion, ReplicaSet, ReplicaStatus, Sequence};

use crate::connection::{CallerArguments, ClusterArgument, Connection, DEFAULT_TIMEOUT};
use crate::outcome::{convert_admin_error, record_change};
use crate::output::print_line;
use crate::runtime::block_on;
use crate::stop_reservation::StopReservation;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the version in force and the newest implemented one, as each replica reports them
    Show(ClusterArgument),
    /// Execute all later requests under a newer version. Calls as `administrator` by default
    Set {
        version: LogicVersion,
        #[command(flatten)]
        cluster: ClusterArgument,
        #[command(flatten)]
        caller: CallerArguments,
        /// Also if that stops replicas whose builds lack the version
        #[arg(long)]
        force: bool,
    },
}

pub fn run_command(Arguments { action }: Arguments) -> anyhow::Result<()> {
    block_on(async {
        match action {
            Action::Show(cluster) => {
                let connection = Connection::open(cluster.get_directory(), DEFAULT_TIMEOUT)?;
                print_versions(&connection.fetch_status().await)
            }
            Action::Set { version, cluster, caller, force } => {
                let (status, sequence) = activate_version(
                    cluster,
                    caller,
                    force,
                    AdminCommand::SetLogicVersion { version },
                    &format!("logic version {version}"),
                    |status| status.max_logic_version >= version,
                )
                .await?;
                print_line(describe_activation(&status, version, sequence))
            }
        }
    })
}

/// Calls `command` if [`check_support`] passes, and the cluster tolerates the stop of the replicas that
/// lack the version. Returns the status before it, and its sequence.
pub(super) async fn activate_version(
    cluster: ClusterArgument,
    caller: CallerArguments,
    force: bool,
    command: AdminCommand,
    version_name: &str,
    is_supported: impl Fn(&ReplicaStatus) -> bool,
) -> anyhow::Result<(ClusterStatus, Sequence)> {
    let (connection, identity) = caller.connect_as_administrator(cluster.get_directory())?;
    let (client, query_timeout) = (&connection.client, connection.measure_query_timeout().await);
    let status = client.get_cluster_status(query_timeout).await;
    let lacking = check_support(&status, version_name, force, is_supported)?;
    let mut reservation = StopReservation::new(client, lacking, query_timeout);
    if !lacking.is_empty() {
        let context = || format!("{version_name} would stop the replicas that lack it");
        reservation.acquire_tolerance().await.with_context(context)?;
    }
    match reservation.renew_during(client.call_admin(&identity, command)).await {
        Ok(accepted) => {
            record_change();
            reservation.release_after(accepted.sequence).await;
            Ok((status, accepted.sequence))
        }
        Err(error) => {
            if error.is_final() {
                reservation.release_drains().await;
            }
            Err(convert_admin_error(error))
        }
    }
}

/// `status` is from before the command, which was ordered at `sequence`.
fn describe_activation(
    status: &ClusterStatus,
    version: LogicVersion,
    sequence: Sequence,
) -> String {
    let statuses = status.replicas.iter().filter_map(|report| report.status.as_ref());
    if statuses.filter(|status| status.logic_version == version).count() > status.max_fault_count {
        format!("Logic version {version} was already in force.")
    } else {
        format!("Logic version {version} is in force after sequence {sequence}.")
    }
}

fn print_versions(status: &ClusterStatus) -> anyhow::Result<()> {
    print_line("replica  in force  implements")?;
    status.replicas.iter().try_for_each(|report| {
        let [in_force, max_version] = match &report.status {
            Some(status) => [status.logic_version, status.max_logic_version].map(|v| v.to_string()),
            None => ["unknown"; 2].map(String::from),
        };
        print_line(format_args!("{:<9}{in_force:10}{max_version}", report.replica))
    })
}

/// Fails unless all replicas report that they implement `version_name`. With `force`, f may lack it.
/// Returns those.
fn check_support(
    status: &ClusterStatus,
    version_name: &str,
    force: bool,
    is_supported: impl Fn(&ReplicaStatus) -> bool,
) -> anyhow::Result<ReplicaSet> {
    let causes = status.replicas.iter().filter_map(|report| {
        let cause = match &report.status {
            None => "is unreachable",
            Some(status) if is_supported(status) => return None,
            Some(status) if status.worker_count < status.progress.expected_worker_count => {
                "has a worker that is not connected"
            }
            Some(_) => "needs an upgrade of its coordinator or a worker",
        };
        Some((report.replica, format!("replica {} {cause}", report.replica)))
    });
    let (lacking, causes): (Vec<_>, Vec<_>) = causes.unzip();
    ensure!(
        causes.len() <= if force { status.max_fault_count } else { 0 },
        "not all replicas report that they implement {version_name}: {}. With --force, up to {} may \
         lack it, and stop until they are upgraded",
        causes.join("; "),
        status.max_fault_count
    );
    Ok(lacking.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_activation_names_no_sequence() {
        let describe_after = |versions: [u32; 4]| {
            let reports = versions.map(|version| {
                Ok(ReplicaStatus { logic_version: LogicVersion(version), ..Default::default() })
            });
            describe_activation(
                &ClusterStatus::compare_reports(reports.into()),
                LogicVersion(2),
                Sequence(9),
            )
        };
        assert!(describe_after([2, 1, 1, 1]).contains("after sequence 9"));
        assert!(describe_after([2, 2, 2, 1]).contains("already in force"));
    }

    #[test]
    fn refusal_names_the_cause_for_each_replica() {
        let reports = [(2, 1), (1, 0), (1, 1), (2, 1)].map(|(version, worker_count)| {
            let max_logic_version = LogicVersion(version);
            let mut status =
                ReplicaStatus { max_logic_version, worker_count, ..Default::default() };
            status.progress.expected_worker_count = 1;
            Ok(status)
        });
        let mut status = ClusterStatus::compare_reports(reports.into());
        status.replicas[0].status = None;
        let is_supported = |status: &ReplicaStatus| status.max_logic_version >= LogicVersion(2);
        let message =
            check_support(&status, "version 2", false, is_supported).unwrap_err().to_string();
        let expected = "replica 0 is unreachable; replica 1 has a worker that is not connected; \
                        replica 2 needs an upgrade of its coordinator or a worker. With";
        assert!(message.contains(expected), "{message}");
    }
}
