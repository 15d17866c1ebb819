//! `selex abort`: ends a request that hangs the service, when the replicas cannot decide that alone.

use std::time::Instant;

use anyhow::ensure;
use selex_client::ClusterStatus;
use selex_config::ADMINISTRATOR_NAME;
use selex_types::timing::POLL_INTERVAL;
use selex_types::{AdminCommand, ReplicaSet, ReplicaStatus, Revision, Sequence};

use crate::connection::{CallerArguments, ClusterArgument, Connection};
use crate::outcome::convert_admin_error;
use crate::runtime::block_on;

#[derive(clap::Args)]
pub struct Arguments {
    /// The request's sequence number, from a replica's log or `interrupted_requests` in its status
    sequence: u64,
    /// Abort the request although replicas may have answered it before a restart. If over f have
    /// restarted, are unreachable or lie, or before revision 5, this can undo an accepted result
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    caller: CallerArguments,
}

pub fn run_command(
    Arguments { sequence, force, cluster, caller }: Arguments,
) -> anyhow::Result<()> {
    let sequence = Sequence(sequence);
    block_on(async {
        let (connection, identity) = caller.connect(cluster.get_directory(), ADMINISTRATOR_NAME)?;
        let status = wait_for_reports(&connection, sequence).await?;
        let replicas = select_excluded_replicas(&status, sequence, force)?;
        let exclusion = AdminCommand::ExcludeFromAbort { sequence, replicas };
        let forced_abort = force.then_some(AdminCommand::AbortRequest { sequence });
        for command in [exclusion].into_iter().chain(forced_abort) {
            connection.client.call_admin(&identity, command).await.map_err(convert_admin_error)?;
        }
        let voters = describe_voters(&status, replicas, force);
        println!(
            "The command is ordered. Request {sequence} is aborted once {voters} have stopped it \
             without a result."
        );
        Ok(())
    })
}

/// Names the replicas whose votes suffice under the revision that `status` reports.
fn describe_voters(status: &ClusterStatus, excluded: ReplicaSet, is_forced: bool) -> String {
    let revision = status.find_revision().and_then(|number| Revision::from_number(number).ok());
    match is_forced && !revision.is_some_and(Revision::forces_aborts_unanimously) {
        true => format!("any {} replicas", 2 * status.max_fault_count + 1),
        false => format!("all replicas except {excluded:?}"),
    }
}

/// Returns a status in which over f replicas report the request, and if possible all reachable ones.
async fn wait_for_reports(
    connection: &Connection,
    sequence: Sequence,
) -> anyhow::Result<ClusterStatus> {
    let status_timeout = connection.measure_query_timeout().await;
    // A replica that has just restarted reports the request again after a delay.
    let deadline = Instant::now() + status_timeout;
    loop {
        let status = connection.client.get_cluster_status(status_timeout).await;
        let reporters =
            find_replicas(&status, |report| report.interrupted_requests.contains(&sequence));
        ensure!(
            reporters.len() > status.max_fault_count,
            "{} replicas report that request {sequence} hung and has no outcome; an abort needs \
             more than {}. See `interrupted_requests` in `selex status --json`",
            reporters.len(),
            status.max_fault_count
        );
        if reporters == find_replicas(&status, |_| true) || Instant::now() > deadline {
            return Ok(status);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the replicas that cannot vote, because they are unreachable or have no worker that reports
/// the request. Unless `is_forced`, all others must report that they have never answered it.
fn select_excluded_replicas(
    status: &ClusterStatus,
    sequence: Sequence,
    is_forced: bool,
) -> anyhow::Result<ReplicaSet> {
    let uncertain = find_replicas(status, |report| !report.unanswered_requests.contains(&sequence));
    let workerless = find_replicas(status, |report| {
        report.worker_count == 0 && !report.interrupted_requests.contains(&sequence)
    });
    let uncertain = uncertain.difference(workerless);
    ensure!(
        is_forced || uncertain.is_empty(),
        "a client may have accepted a result of request {sequence}: replicas {uncertain:?} do not \
         list it under `unanswered_requests`. The replicas retry it, so it finishes once a stall has \
         ended. Use --force only if its caller has no result and the service never returns"
    );
    let unreachable = status.replicas.iter().filter(|report| report.status.is_none());
    Ok(workerless.union(unreachable.map(|report| report.replica).collect()))
}

/// Returns the reachable replicas whose report `is_selected` accepts.
fn find_replicas(
    status: &ClusterStatus,
    is_selected: impl Fn(&ReplicaStatus) -> bool,
) -> ReplicaSet {
    let reports = status.replicas.iter();
    let selected = reports.filter(|report| report.status.as_ref().is_some_and(&is_selected));
    selected.map(|report| report.replica).collect()
}

#[cfg(test)]
mod tests {
    use selex_types::ReplicaId;

    use super::*;

    #[test]
    fn forced_abort_names_the_quorum_of_the_revision_in_force() {
        let describe = |revision, is_forced| {
            let mut report = ReplicaStatus::default();
            report.versions.revision = revision;
            let status = ClusterStatus::compare_reports(vec![Ok(report); 4]);
            describe_voters(&status, ReplicaSet::EMPTY, is_forced)
        };
        assert_eq!(describe(4, true), "any 3 replicas");
        for (revision, is_forced) in [(4, false), (5, false), (5, true)] {
            assert!(describe(revision, is_forced).starts_with("all replicas except"));
        }
    }

    #[test]
    fn replica_without_a_worker_is_excluded_unless_it_reports_the_request() {
        let sequence = Sequence(7);
        let create_report = |worker_count, is_interrupted: bool, is_unanswered: bool| {
            Ok(ReplicaStatus {
                worker_count,
                interrupted_requests: Vec::from_iter(is_interrupted.then_some(sequence)),
                unanswered_requests: Vec::from_iter(is_unanswered.then_some(sequence)),
                ..ReplicaStatus::default()
            })
        };
        for (last_report, expected) in [
            (create_report(0, false, false), Some(ReplicaSet::single(ReplicaId(3)))),
            (create_report(0, true, true), Some(ReplicaSet::EMPTY)),
            (create_report(0, true, false), None),
            (create_report(1, false, false), None),
        ] {
            let reports = [vec![create_report(1, true, true); 3], vec![last_report]].concat();
            let status = ClusterStatus::compare_reports(reports);
            assert_eq!(select_excluded_replicas(&status, sequence, false).ok(), expected);
            let forced = select_excluded_replicas(&status, sequence, true).unwrap();
            assert_eq!(forced, expected.unwrap_or(ReplicaSet::EMPTY));
        }
    }
}
