//! Refuses a restore that may undo accepted requests, unless the operator names what it may lose.
//!
//! No backup or archive can prove that its cluster accepted nothing after its end, and a source
//! cluster that still runs goes on accepting requests.

use anyhow::{bail, ensure};
use selex_client::{Client, ClientOptions};
use selex_config::ClusterDirectory;
use selex_operations::{Archive, Backup, OperationError};
use selex_types::{Sequence, Timestamp};

use crate::connection::{DEFAULT_TIMEOUT, measure_query_timeout};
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

    /// Queries the members that the cluster files in `source` name.
    pub fn check_source_is_stopped(&self, source: &ClusterDirectory) -> anyhow::Result<()> {
        if self.allow_running_source {
            return Ok(());
        }
        let config = source.load_cluster_for_client()?;
        block_on(async {
            let client =
                Client::with_options(config.id, config.membership, ClientOptions::default());
            let timeout = measure_query_timeout(&client, DEFAULT_TIMEOUT).await;
            let reports = client.get_cluster_status(timeout).await.replicas;
            let running = reports.iter().filter(|report| report.status.is_some());
            let replicas: Vec<_> = running.map(|report| report.replica.to_string()).collect();
            ensure!(
                replicas.is_empty(),
                "the source cluster still runs (replicas that answer: {}), so the two clusters would \
                 diverge. Stop its clients, let the archive catch up, and stop its replicas. For a \
                 copy that no client will use, pass --allow-running-source",
                replicas.join(", ")
            );
            Ok(())
        })
    }
}
