//! Refuses a restore that may undo accepted requests, unless the operator names what it may lose.
//!
//! No backup or archive can prove that its cluster accepted nothing after its end, and a source
//! cluster that still runs goes on accepting requests.

use std::collections::BTreeSet;

use anyhow::{bail, ensure};
use futures::future::join_all;
use selex_config::ClusterDirectory;
use selex_operations::{Archive, Backup, OperationError};
use selex_transport::{Endpoint, Purpose, TransportError};
use selex_types::{Member, Sequence, Timestamp};

use crate::runtime::block_on;

#[derive(clap::Args)]
pub struct RollbackArguments {
    /// Accept that the source cluster's requests after this one may be lost, revocations included.
    /// The restore fails unless the backup or archive reaches it
    #[arg(long, value_name = "SEQUENCE")]
    accept_loss_after: Option<Sequence>,
    /// Restore although replicas of the source cluster answer, as for a drill
    #[arg(long)]
    allow_running_source: bool,
}

/// What limits the part of the source cluster's history that a restore knows completely.
pub enum HistoryEnd<'a> {
    Backup(&'a Backup),
    Archive(&'a Archive),
    /// The archive cannot show all changes of access after the last request to restore.
    Damage {
        restored_sequence: Sequence,
        error: &'a OperationError,
    },
}

impl HistoryEnd<'_> {
    fn get_sequence(&self) -> Sequence {
        match self {
            Self::Backup(backup) => backup.checkpoint().snapshot.position().sequence,
            Self::Archive(archive) => archive.last_sequence(),
            Self::Damage { restored_sequence, .. } => *restored_sequence,
        }
    }

    /// Returns where the history ends, and how to get a longer one.
    fn describe_end(&self) -> (String, &'static str) {
        let sequence = self.get_sequence();
        match self {
            Self::Backup(backup) => {
                let time = backup.checkpoint().snapshot.position().time;
                let request = describe_request(sequence, Some(time));
                (format!("the backup ends at {request}"), "Pass --archive to apply them")
            }
            Self::Archive(archive) => {
                let (previous_sequence, mut time) = (Sequence(sequence.0.saturating_sub(1)), None);
                // The replay reports a damaged file.
                _ = archive.read_records(previous_sequence, sequence, |_, record| {
                    time = Some(record.time);
                    Ok::<_, OperationError>(())
                });
                (
                    format!("the archive ends at {}", describe_request(sequence, time)),
                    "If the source cluster can still start, complete the archive with `archive`",
                )
            }
            Self::Damage { error, .. } => (
                format!("a part of the archive after request {sequence} is unreadable ({error})"),
                "Pass an intact copy of the archive",
            ),
        }
    }
}

fn describe_request(sequence: Sequence, time: Option<Timestamp>) -> String {
    let time = time.filter(|time| time.0 > 0);
    match time.and_then(|time| jiff::Timestamp::from_microsecond(time.0 as i64).ok()) {
        Some(time) => format!("request {sequence} ({time:.0})"),
        None => format!("request {sequence}"),
    }
}

impl RollbackArguments {
    /// `discards_later_requests` is true if other flags name everything after the restored request
    /// as discarded.
    pub fn check_loss(
        &self,
        end: &HistoryEnd,
        discards_later_requests: bool,
    ) -> anyhow::Result<()> {
        let sequence = end.get_sequence();
        let prefix = match self.accept_loss_after {
            Some(required) if required > sequence => {
                format!("--accept-loss-after is {required}, but ")
            }
            None if !discards_later_requests => String::new(),
            _ => return Ok(()),
        };
        let (description, remedy) = end.describe_end();
        bail!(
            "{prefix}{description}. The restore would undo any later requests that the source cluster accepted, \
             including revocations. {remedy}. To restore without them, pass \
             --accept-loss-after {sequence}"
        )
    }

    /// Connects to the members that the cluster files in `source`, `backup` and the end of `archive` name.
    pub fn check_source_is_stopped(
        &self,
        source: &ClusterDirectory,
        backup: &Backup,
        archive: Option<&Archive>,
    ) -> anyhow::Result<()> {
        if self.allow_running_source {
            return Ok(());
        }
        let config = source.load_cluster_for_client()?;
        let mut memberships =
            vec![config.membership, backup.checkpoint().snapshot.control().membership.clone()];
        // The replay reports a damaged file.
        memberships.extend(archive.and_then(|archive| archive.read_last_membership().ok()));
        block_on(async {
            let endpoint = &Endpoint::new(config.id, None);
            let members = memberships.iter().flat_map(|it| it.members.iter().enumerate());
            let probes = members.map(|(replica, member)| async move {
                is_running(endpoint, member).await.then_some(replica)
            });
            let running = BTreeSet::from_iter(join_all(probes).await.into_iter().flatten());
            ensure!(
                running.is_empty(),
                "the source cluster still runs (replicas that answer: {}), so the two clusters would \
                 diverge. Stop its clients, let the archive catch up, and stop its replicas. For a \
                 copy that no client will use, pass --allow-running-source",
                Vec::from_iter(running.iter().map(usize::to_string)).join(", ")
            );
            Ok(())
        })
    }
}

/// Returns whether a process proves the key of `member`. One of another release then refuses the wire version.
async fn is_running(endpoint: &Endpoint, member: &Member) -> bool {
    let result = endpoint.connect(&member.client_address, member.key, Purpose::Client).await;
    matches!(result, Ok(_) | Err(TransportError::Refused(_)))
}

#[cfg(test)]
mod tests {
    use selex_transport::{Listener, WireProtocol};
    use selex_types::{ClusterId, SecretKey, VersionRange};

    use super::*;

    #[tokio::test]
    async fn member_of_an_earlier_release_counts_as_running_and_another_key_does_not() {
        let (cluster, key) = (ClusterId([1; 16]), SecretKey::generate());
        let earlier_release = Endpoint::new(cluster, Some(&key))
            .with_protocols(|_| WireProtocol::new(VersionRange { min: 5, max: 5 }, &[]));
        let mut listener = Listener::bind(&earlier_release, "127.0.0.1:0").await.unwrap();
        let (peer_address, client_address) = (String::new(), listener.local_address().to_string());
        tokio::spawn(async move { listener.accept().await });
        let member = Member { key: key.public_key(), peer_address, client_address };
        let endpoint = Endpoint::new(cluster, None);
        assert!(is_running(&endpoint, &member).await);
        let other = Member { key: SecretKey::generate().public_key(), ..member };
        assert!(!is_running(&endpoint, &other).await);
    }
}
