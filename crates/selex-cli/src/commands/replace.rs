//! `selex replace`: gives a replica's slot to a new machine with a new key and an empty disk.
//!
//! The new key is on disk before the change is ordered, and the new `cluster.toml` is written only
//! once the change is in force. So the command can be repeated after any failure, and an output
//! with that file belongs to a finished replacement.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use selex_client::{CallError, Client, Identity, Stop, StopRefusal};
use selex_config::{ClusterConfig, ClusterDirectory, ProcessId, read_toml};
use selex_filesystem::{FileKind, WriteOptions, write_file};
use selex_replica::{StagingDirectory, Topology};
use selex_types::limits::MEMBERSHIP_ACTIVATION_DELAY;
use selex_types::timing::{IDLE_TIMEOUT, POLL_INTERVAL, REFRESH_INTERVAL};
use selex_types::{AdminCommand, Height, Member, Membership, ReplicaId, ReplicaSet};

use crate::StatusError;
use crate::connection::{CallerArguments, ClusterArgument, Connection};
use crate::outcome::{Outcome, convert_admin_error};
use crate::runtime::block_on;
use crate::stop_reservation::StopReservation;

const MEMBER_FILE_NAME: &str = "member.toml";
const REPEAT_ADVICE: &str = "repeat the command with the same --output";

fn explain_refusal(refusal: StopRefusal) -> anyhow::Error {
    anyhow::anyhow!(
        "{refusal}. Wait until `selex status` shows them as healthy, replace them first, or add --force"
    )
}

/// Without --as or --key-file, it calls as `administrator`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    caller: CallerArguments,
    /// The slot to replace
    #[arg(long, value_name = "ID")]
    replica: ReplicaId,
    /// Write the cluster directory of the new machines here
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// A host list in which the slot's entry names the new machines [default: this machine]
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// Separate worker processes of the new replica on this machine
    #[arg(long, default_value_t = 0, value_name = "COUNT", conflicts_with = "hosts")]
    workers: usize,
    /// Also while f other replicas are faulty or drained, which stops the cluster until the new one is ready
    #[arg(long)]
    force: bool,
    /// State that the key in the host list was never a member's. The cluster asks for this if a release
    /// before 0.4 has replaced a replica
    #[arg(long, requires = "hosts")]
    confirm_new_key: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    block_on(async {
        let directory = arguments.cluster.get_directory();
        let (connection, identity) = arguments.caller.connect_as_administrator(directory)?;
        let Connection { client, directory, cluster, .. } = &connection;
        let (replica, output_directory) =
            (arguments.replica, ClusterDirectory::new(&arguments.output));
        cluster.get_member(replica)?;
        let status_timeout = connection.measure_query_timeout().await;
        let mut reservation =
            StopReservation::new(client, ReplicaSet::single(replica), status_timeout);
        let mut reserve_and_order = async |member: &Member, epoch, is_repeated| {
            match arguments.force {
                true => {
                    _ = reservation.prepare_drains().await;
                    reservation.start_drains().await
                }
                false => reservation.acquire_tolerance().await.map_err(explain_refusal)?,
            }
            let command = create_command(&arguments, member, epoch);
            let call = order_replacement(client, &identity, command, is_repeated);
            let result = reservation.renew_during(call).await;
            if result.as_ref().is_err_and(|error| !error.is::<StatusError>()) {
                reservation.release_drains().await;
            }
            result
        };
        let member = if arguments.output.join(MEMBER_FILE_NAME).exists() {
            let member = load_unfinished_output(&arguments, cluster)?;
            // If the change is in force, ordering may need the new replica, which needs the output.
            let activation = wait_for_member(client, replica, &member);
            if tokio::time::timeout(status_timeout, activation).await.is_err() {
                let epoch = check_other_replicas(client, &arguments, status_timeout).await?;
                reserve_and_order(&member, epoch, true).await?;
            }
            member
        } else {
            let epoch = check_other_replicas(client, &arguments, status_timeout).await?;
            let membership = client.watch_membership().borrow().clone();
            let member =
                create_output(&arguments, &ClusterConfig { membership, ..cluster.clone() })?;
            reserve_and_order(&member, epoch, false).await?;
            member
        };
        let fetch_height = async || client.get_cluster_status(status_timeout).await.applied_height;
        let membership = tokio::select! {
            biased;
            result = wait_for_member(client, replica, &member) => result.map_err(mark_unfinished)?,
            () = reservation.renew_during(wait_for_activation_timeout(fetch_height)) => {
                let message = format!("the new epoch has made no progress for {IDLE_TIMEOUT:?}");
                return Err(mark_unfinished(message));
            }
        };
        let (epoch, output) = (membership.epoch, arguments.output.display());
        let cluster = ClusterConfig { membership, ..cluster.clone() };
        // The old replica is already excluded, so this file must not keep the new one from starting.
        let update_result = directory.save_cluster(&cluster);
        output_directory.save_cluster(&cluster).map_err(mark_unfinished)?;
        if let Err(error) = update_result {
            eprintln!("warning: {error}; replace it with a copy of {output}/cluster.toml");
        }
        println!(
            "Replica {replica} has a new key from epoch {epoch} on. The old one counts for nothing."
        );
        println!(
            "Copy {output}/cluster.toml and its own replica-* directory to each new machine.\n\
             With empty data directories and without `selex load`, start the coordinator and each \
             separate worker:\n  \
             selex replica --cluster {output} --replica {replica}\n  \
             selex worker --cluster {output} --replica {replica} --worker ID"
        );
        Ok(())
    })
}

/// Converts an error that follows the request, which may therefore have taken effect.
fn mark_unfinished(error: impl std::fmt::Display) -> anyhow::Error {
    Outcome::Unknown.with_message(format!("{error:#}; {REPEAT_ADVICE}"))
}

fn load_topology(arguments: &Arguments, cluster: &ClusterConfig) -> anyhow::Result<Topology> {
    let expected = cluster.membership.members.len();
    let topology = match &arguments.hosts {
        Some(path) => Topology::load_host_list(path)?,
        None => Topology::create_local(expected, arguments.workers, None)?,
    };
    let actual = topology.replicas.len();
    ensure!(actual == expected, "the host list has {actual} replicas; the cluster has {expected}");
    Ok(topology)
}

fn create_output(arguments: &Arguments, cluster: &ClusterConfig) -> anyhow::Result<Member> {
    let topology = load_topology(arguments, cluster)?;
    let staging = StagingDirectory::create(&arguments.output)?;
    let directory = staging.directory();
    let member = topology.replicas[arguments.replica.index()].save(directory, arguments.replica)?;
    // A repeated command would take this member for the result of its own earlier attempt.
    if let Some(owner) = cluster.membership.find_replica(member.key) {
        bail!(
            "key {} already belongs to replica {owner}; give replica {} a new key in the host list",
            member.key,
            arguments.replica
        );
    }
    validate_member(cluster, arguments.replica, &member)?;
    let (path, text) = (directory.path().join(MEMBER_FILE_NAME), toml::to_string(&member)?);
    write_file(&path, text.as_bytes(), WriteOptions::private(FileKind::New))?;
    staging.publish(MEMBER_FILE_NAME)?;
    Ok(member)
}

/// Returns the member of an existing output, if an unfinished command with the same arguments wrote it.
fn load_unfinished_output(
    arguments: &Arguments,
    cluster: &ClusterConfig,
) -> anyhow::Result<Member> {
    let (replica, path) = (arguments.replica, arguments.output.display());
    let directory = ClusterDirectory::new(&arguments.output);
    if directory.get_cluster_path().exists() {
        ensure!(
            directory.load_cluster()?.id == cluster.id,
            "{path} belongs to another cluster; choose a new --output"
        );
        bail!(
            "{path} belongs to a replacement that finished earlier, so nothing was changed; \
             choose a new --output for another one"
        );
    }
    let member: Member = read_toml(&arguments.output.join(MEMBER_FILE_NAME))?;
    // A repeated command cannot tell the cluster's refusal from that for its own earlier attempt.
    validate_member(cluster, replica, &member).with_context(|| {
        format!("{path} is invalid or for another replica; choose a new --output")
    })?;
    ensure!(
        directory.get_settings_path(ProcessId::coordinator(replica)).exists(),
        "{path} is for another replica than {replica}; choose a new --output"
    );
    if let Some(hosts_path) = &arguments.hosts {
        let expected = &load_topology(arguments, cluster)?.replicas[replica.index()];
        ensure!(
            expected.is_saved_as(&directory, replica, &member)?,
            "{path} is for other machines or keys than {} has for replica {replica}; choose a new --output",
            hosts_path.display()
        );
    }
    Ok(member)
}

fn validate_member(
    cluster: &ClusterConfig,
    replica: ReplicaId,
    member: &Member,
) -> anyhow::Result<()> {
    let mut next = cluster.membership.clone();
    next.members[replica.index()] = member.clone();
    next.validate().map_err(anyhow::Error::msg)
}

/// Waits for the current membership. Returns the epoch whose members were checked, or `None` with
/// `--force`. The state machine refuses too, but learns of a fault only once it has led to a demotion.
async fn check_other_replicas(
    client: &Client,
    arguments: &Arguments,
    status_timeout: Duration,
) -> anyhow::Result<Option<u64>> {
    let (replica, mut memberships) = (arguments.replica, client.watch_membership());
    let deadline = Instant::now() + arguments.caller.get_timeout();
    let (epoch, status) = loop {
        let epoch = memberships.borrow_and_update().epoch;
        let status = client.get_cluster_status(status_timeout).await;
        // Without `--force`, the unreachable replicas count as faulty below.
        let reports = status.replicas.iter().filter_map(|report| report.status.as_ref());
        let reported_epochs = Vec::from_iter(reports.map(|report| report.epoch));
        if arguments.force && !can_confirm_epoch(&reported_epochs, epoch, status.max_fault_count) {
            ensure!(
                Instant::now() < deadline,
                "too few replicas reported the current members within --timeout; \
                 see `selex status`, and repeat the command"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
            continue;
        }
        if status.epoch <= Some(epoch) {
            break (epoch, status);
        }
        tokio::time::timeout(IDLE_TIMEOUT, memberships.changed()).await.with_context(|| {
            format!("the replicas did not report the membership after epoch {epoch}")
        })??;
    };
    if arguments.force {
        return Ok(None);
    }
    status.check_stop(Stop::Replicas(ReplicaSet::single(replica))).map_err(explain_refusal)?;
    Ok(Some(epoch))
}

/// Returns whether the answers would show a later epoch than `known_epoch`, although `max_fault_count`
/// of them may be false or come from former members.
fn can_confirm_epoch(reported_epochs: &[u64], known_epoch: u64, max_fault_count: usize) -> bool {
    let is_disputed = reported_epochs.iter().any(|&epoch| epoch > known_epoch);
    reported_epochs.len() > if is_disputed { 2 * max_fault_count } else { max_fault_count }
}

fn create_command(
    arguments: &Arguments,
    member: &Member,
    checked_epoch: Option<u64>,
) -> AdminCommand {
    let (replica, member) = (arguments.replica, member.clone());
    // The output has a private key only if this command has generated it.
    let key_path =
        ClusterDirectory::new(&arguments.output).get_key_path(ProcessId::coordinator(replica));
    match checked_epoch {
        epoch if arguments.confirm_new_key || key_path.exists() => {
            AdminCommand::ReplaceReplicaWithNewKey { replica, member, epoch }
        }
        Some(epoch) => AdminCommand::ReplaceReplicaInEpoch { replica, member, epoch },
        None => AdminCommand::ForceReplaceReplica { replica, member },
    }
}

async fn order_replacement(
    client: &Client,
    identity: &Identity,
    command: AdminCommand,
    is_repeated: bool,
) -> anyhow::Result<()> {
    match client.call_admin(identity, command).await {
        Ok(accepted) => {
            println!("Ordered at sequence {}; waiting for the new epoch.", accepted.sequence)
        }
        Err(CallError::Rejected(cause)) if is_repeated => {
            println!(
                "Not ordered again ({cause}); waiting in case an earlier attempt was ordered."
            );
        }
        Err(error @ CallError::Rejected(_)) => {
            return Err(error).context("delete --output before you try again");
        }
        Err(error) => return Err(convert_admin_error(error)).context(REPEAT_ADVICE),
    }
    Ok(())
}

/// Returns the first membership in which f + 1 replicas report `member`.
async fn wait_for_member(
    client: &Client,
    replica: ReplicaId,
    member: &Member,
) -> anyhow::Result<Membership> {
    let mut memberships = client.watch_membership();
    let activation = memberships.wait_for(|current| current.get_member(replica) == Some(member));
    Ok(activation.await?.clone())
}

/// Returns [`IDLE_TIMEOUT`] after the last block that an ordered replacement may have needed.
/// Later blocks are no progress, so it also returns if the replacement was never ordered.
async fn wait_for_activation_timeout(mut fetch_height: impl AsyncFnMut() -> Option<Height>) {
    let (mut first_height, mut last_height) = (None, None);
    loop {
        let next_height = async {
            loop {
                tokio::time::sleep(REFRESH_INTERVAL).await;
                if let Some(height) = fetch_height().await
                    && Some(height) > last_height
                {
                    return height;
                }
            }
        };
        let Ok(height) = tokio::time::timeout(IDLE_TIMEOUT, next_height).await else {
            return;
        };
        last_height = Some(height);
        if height.0 - first_height.get_or_insert(height).0 >= MEMBERSHIP_ACTIVATION_DELAY {
            return tokio::time::sleep(IDLE_TIMEOUT).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds until the timeout. `get_height` takes the elapsed seconds.
    async fn measure_activation_timeout(get_height: fn(u64) -> Option<u64>) -> u64 {
        let started_at = tokio::time::Instant::now();
        let get_elapsed_s = || started_at.elapsed().as_secs();
        wait_for_activation_timeout(async || get_height(get_elapsed_s()).map(Height)).await;
        get_elapsed_s()
    }

    #[tokio::test(start_paused = true)]
    async fn slow_blocks_extend_the_activation_timeout() {
        let elapsed_s = measure_activation_timeout(|elapsed_s| Some(elapsed_s / 10)).await;
        assert_eq!(elapsed_s, 10 * MEMBERSHIP_ACTIVATION_DELAY + 60);
    }

    #[tokio::test(start_paused = true)]
    async fn activation_times_out_without_progress() {
        assert_eq!(measure_activation_timeout(|_| None).await, 60);
        assert_eq!(measure_activation_timeout(|_| Some(7)).await, 61);
        assert_eq!(measure_activation_timeout(|elapsed_s| Some(elapsed_s % 2)).await, 61);
        assert_eq!(measure_activation_timeout(|elapsed_s| Some(elapsed_s * 100)).await, 62);
    }

    #[test]
    fn former_member_confirms_no_epoch_against_a_current_one() {
        assert!(!can_confirm_epoch(&[0], 0, 1));
        assert!(!can_confirm_epoch(&[1, 0], 0, 1));
        assert!(can_confirm_epoch(&[0, 0], 0, 1));
        assert!(can_confirm_epoch(&[9, 0, 0], 0, 1));
    }
}
