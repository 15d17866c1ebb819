//! What a driver gives the tracking half, and what it does for it.

use std::time::Duration;

use selex_types::{
    AbortVoteState, ClusterId, ControlState, Height, HistoryEntry, HistoryWrite, HistoryWritten,
    Membership, Parameters, PeerMessage, Position, PublicKey, ReplicaId, ReplicaSet, SecretKey,
    Sequence, ServerMessage, Snapshot, StableCheckpoint, WorkerCommand, WorkerEvent, WorkerId,
    WorkerInfo,
};

use super::{
    HistoryRead, HistoryReadOutput, HistoryRetention, Job, JobOutput, OrderingEvents, TaskBatch,
    TrackingEvents,
};
use crate::Tuning;

/// How often the driver gives each half a tick.
pub const TICK_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Debug)]
pub struct CoordinatorConfig {
    pub cluster: ClusterId,
    pub replica: ReplicaId,
    pub key: SecretKey,
    pub parameters: Parameters,
    /// The newest membership that the replica knows, from its configuration or from an earlier
    /// [`Action::SetMembership`].
    pub membership: Membership,
    /// The configured workers. Buckets are assigned once as many have joined, or after a grace period.
    pub expected_workers: Vec<WorkerId>,
    pub history_retention: HistoryRetention,
    pub tuning: Tuning,
    /// Random, and new for each process. The [`selex_types::StartNonce`]s derive from it.
    pub nonce_seed: u128,
}

impl CoordinatorConfig {
    /// Returns the placeholder for the state of a replica with an empty disk. Its revision is one that
    /// needs no activation, since workers record it and peers count it as in force.
    pub(super) fn create_empty_snapshot(&self) -> Snapshot {
        let mut control = ControlState::new(self.parameters.clone(), self.membership.clone());
        control.rules.revision = selex_types::Revision::CURRENT;
        Snapshot::create_genesis(control, Sequence(0), [], [])
    }
}

/// One client connection. The driver never reuses an identifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Who sent a query, and where its response goes.
#[derive(Clone, Copy, Debug)]
pub struct Requester {
    pub connection: ConnectionId,
    pub query_id: u64,
    /// The key with which the connection authenticated.
    pub key: Option<PublicKey>,
}

#[derive(Debug)]
pub enum Input {
    Tick,
    Peer {
        sender: ReplicaId,
        message: PeerMessage,
    },
    /// Later messages of `peer` may be from a new connection.
    PeerConnected {
        peer: ReplicaId,
        /// Random, and new even if the process's memory was restored from a snapshot.
        nonce_seed: u128,
    },
    /// The driver dropped a message before it reached the state machine.
    PeerError {
        sender: ReplicaId,
        error: crate::PeerError,
    },
    Ordering(OrderingEvents),
    /// A worker without tasks, cache or hold jobs has connected.
    WorkerJoined(WorkerInfo),
    WorkerLeft(WorkerId),
    /// Replaces [`CoordinatorConfig::expected_workers`].
    WorkersConfigured(Vec<WorkerId>),
    /// Starts or ends the coordinator's drain for one cause.
    Draining(DrainCause, bool),
    WorkerEvents(Vec<(WorkerId, WorkerEvent)>),
    JobFinished(JobOutput),
    /// [`Action::SaveCheckpoint`] for this height is durable.
    CheckpointSaved(Height),
    /// [`Action::SaveAbortVotes`] is durable.
    AbortVotesSaved,
    HistoryWritten(HistoryWritten),
    HistoryRead(Box<HistoryReadOutput>),
    Scrub(ScrubEvent),
}

/// A request to verify the coordinator's checkpoint store, agreement log and history on the device.
#[derive(Debug)]
pub struct ScrubRequest {
    pub request_number: u64,
    pub history_entries: Vec<HistoryEntry>,
}

/// A result of [`Action::ScrubStores`].
#[derive(Debug)]
pub enum ScrubEvent {
    Advanced,
    /// A damaged file has been rewritten from memory.
    FileRepaired,
    /// The agreement log has lost blocks, and continues in a new segment.
    LogDamaged,
    HistoryDamaged(HistoryEntry),
    Finished {
        request_number: u64,
    },
}

#[derive(Debug)]
pub enum Action {
    /// A message that is not urgent may wait about [`TICK_INTERVAL`] for other traffic to the peer.
    SendToPeers {
        recipients: ReplicaSet,
        message: PeerMessage,
        is_urgent: bool,
    },
    /// Send what is waiting for these peers now.
    FlushPeers(ReplicaSet),
    SendToClient {
        connection: ConnectionId,
        message: ServerMessage,
    },
    SendToWorker {
        worker: WorkerId,
        command: WorkerCommand,
    },
    /// Send the batch's commands, in order with those of `SendToWorker`. Any thread may create them.
    SendTasks {
        worker: WorkerId,
        tasks: TaskBatch,
    },
    SendToOrdering(TrackingEvents),
    /// Connect to these members from now on, accept no other keys, and store the membership.
    SetMembership(Membership),
    /// Run the job off the protocol thread, then give [`Input::JobFinished`].
    RunJob(Job),
    /// Make the checkpoint durable, then give [`Input::CheckpointSaved`]. One runs at a time.
    SaveCheckpoint(StableCheckpoint),
    /// Make the state durable for [`super::TrackingHalf::with_abort_votes`], then give
    /// [`Input::AbortVotesSaved`]. One runs at a time.
    SaveAbortVotes(AbortVoteState),
    /// Change the history store, then give [`Input::HistoryWritten`]. One runs at a time.
    WriteHistory(HistoryWrite),
    /// Run the read off the protocol thread, then give [`Input::HistoryRead`].
    ReadHistory(HistoryRead),
    /// Run the scrub off the protocol thread in place of an earlier one, and give [`Input::Scrub`].
    ScrubStores(ScrubRequest),
    /// The replica's own results contradict certified ones. Stop the process with this message; a
    /// restart discards everything after the stable checkpoint.
    Halt(String),
    /// Like `Halt`, for a condition that a restart resolves without an operator.
    Restart(String),
    /// Precedes `Restart`. Write the state before the next action, in place of any running or later
    /// `SaveAbortVotes`.
    SaveFinalAbortVotes(AbortVoteState),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AgreementCommand {
    /// The pool may have something to propose.
    NotifyWork,
    SetBlockInterval(Duration),
    AvoidLeaders(ReplicaSet),
    /// Whether this replica asks its peers to skip its terms.
    SetDraining(bool),
    /// The ordering delay of the slowest replica that a quorum needs.
    SetQuorumDelay(Duration),
    /// Blocks up to this height may be discarded.
    Prune(Height),
    /// Deliver the blocks after `position`, with [`super::OrderingHalf::list_memberships`].
    SkipTo {
        position: Position,
        memberships: Vec<Membership>,
    },
    /// The membership orders blocks from its first height on. A known one may be repeated.
    ScheduleMembership(Membership),
}

/// Why a coordinator drains. The end of one cause does not end the drain for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DrainCause {
    /// An administrator's [`selex_types::Query::Drain`].
    Command,
    /// A [`selex_types::Query::ReserveStop`] with this `command_id`.
    Reservation(u64),
    /// The process has restarted, and its clients have yet to reconnect.
    Restart,
    /// The process has received SIGTERM.
    Termination,
}
