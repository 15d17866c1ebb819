//! Whether a replica sees requests being served, and what has recently gone wrong.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{FaultKind, ReplicaId, ReplicaSet, ReplicaStatus, Timestamp};

/// One replica's view of the service as a whole. Status, readiness and alerts all derive from it.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Progress {
    /// Why requests are not being accepted now.
    pub outage: Option<Outage>,
    /// No block arrives, and a peer announces this newer membership epoch, which f + 1 do not confirm.
    pub unconfirmed_epoch: Option<u64>,
    /// Requests were refused, waited long to be ordered, or finished late, in the last few seconds.
    pub is_overloaded: bool,
    /// The share of that time's replies that came after their caller's timeout.
    pub late_reply_percent: u8,
    /// A request with a normal priority has waited for over 10 s since it was ordered.
    pub has_overdue_request: bool,
    /// f.
    pub max_fault_count: u8,
    /// The peers whose agreement votes have arrived in the last few seconds.
    pub voters: ReplicaSet,
    /// The age of the oldest ordered request without a certified outcome.
    pub oldest_request_age_ms: u64,
    /// The age of the stable checkpoint, by block time. Absent for the initial state.
    pub checkpoint_age_ms: Option<u64>,
    /// The age of [`crate::ScrubStatus::verified_at`].
    pub verification_age_s: Option<u64>,
    /// How far block time is ahead of the replica's system clock, or behind it.
    pub clock_difference_s: u64,
    /// The workers in the replica's settings.
    pub expected_worker_count: u16,
    /// The latest demotions and restorations, oldest first.
    pub demotion_events: Vec<DemotionEvent>,
}

impl Progress {
    /// Explains an [`Self::unconfirmed_epoch`], with the remedy.
    pub fn describe_unconfirmed_epoch(epoch: u64) -> String {
        format!(
            "no block arrives, and a peer reports the newer epoch {epoch}, which fewer than f + 1 \
             known members confirm; if replicas were replaced, restart this one with the newest \
             cluster.toml"
        )
    }
}

impl ReplicaStatus {
    /// Returns the replicas that use up a tolerated fault, as far as this one can tell.
    pub fn list_faulty_replicas(&self) -> ReplicaSet {
        let replicas = ReplicaSet::all(3 * usize::from(self.progress.max_fault_count) + 1);
        let silent = replicas.without(self.replica).difference(self.progress.voters);
        let demoted = self.demoted.iter().map(|&(replica, _)| replica).collect();
        silent.union(demoted).union(self.repairing)
    }
}

/// A reason for which requests are not accepted. The first that applies is reported.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum Outage {
    /// Even an idle cluster orders several blocks a second.
    #[error("no block is being ordered, because fewer than 2f + 1 replicas work together")]
    NotOrdering,
    /// Some objects may then have no holder that runs.
    #[error("more than f replicas have no worker or are not ready")]
    TooFewWorkers,
    /// The work that no stable checkpoint covers has reached its limit.
    #[error("requests are refused, because too much work waits for a stable checkpoint")]
    CheckpointBacklog,
    /// Blocks are ordered, but requests wait and none has finished.
    #[error("requests are waiting, and none is finishing")]
    NotFinishing,
}

/// An ordered change of a replica's demotion. It is the same on every replica that applied it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct DemotionEvent {
    /// The time of the block that made the change.
    pub time: Timestamp,
    /// The subject.
    pub replica: ReplicaId,
    /// `None` for a restoration.
    pub fault: Option<FaultKind>,
}

impl DemotionEvent {
    /// How many events a replica reports.
    pub const MAX_COUNT: usize = 64;
}

impl std::fmt::Display for DemotionEvent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.fault {
            Some(fault) => write!(formatter, "replica {} was demoted ({fault})", self.replica),
            None => write!(formatter, "replica {} was restored", self.replica),
        }
    }
}

impl std::fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Silent => "silent",
            Self::LateReceipts => "late receipts",
            Self::WrongOutcome => "wrong results",
            Self::WrongBytes => "wrong object bytes",
            Self::MissingCheckpointVotes => "missing checkpoint votes",
        })
    }
}
