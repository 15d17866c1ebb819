//! What a driver gives the coordinator, and what it does for it.

use std::time::Duration;

use selex_types::{
    Block, ClusterId, Digest, Height, HistoryWrite, HistoryWritten, Membership, Parameters,
    PeerMessage, Position, PublicKey, ReplicaId, ReplicaSet, RequestId, SecretKey, ServerMessage,
    StableCheckpoint, Timestamp, WorkerCommand, WorkerEvent, WorkerId, WorkerInfo,
};

use super::{
    HistoryRead, HistoryReadOutput, HistoryRetention, Job, JobOutput, UnverifiedRequest,
    VerifiedRequest,
};
use crate::Tuning;

/// How often the driver gives [`Input::Tick`].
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

/// One client connection. The driver never reuses an identifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Who sent a query, and where its response goes.
#[derive(Clone, Copy, Debug)]
pub struct Asker {
    pub connection: ConnectionId,
    pub query_id: u64,
    /// The key with which the connection authenticated.
    pub key: Option<PublicKey>,
}

#[derive(Debug)]
pub enum Input {
    Tick,
    /// A longer batch takes less time per request.
    Submit(Vec<(ConnectionId, VerifiedRequest)>),
    Poll {
        connection: ConnectionId,
        id: RequestId,
        request_digest: Digest,
        deadline: Timestamp,
    },
    /// A connection asks for [`ServerMessage::Time`].
    GetTime(ConnectionId),
    Peer {
        sender: ReplicaId,
        message: PeerMessage,
    },
    /// The driver dropped a message before it reached the state machine.
    PeerError {
        sender: ReplicaId,
        error: crate::PeerError,
    },
    /// A final block. Blocks come in order, after the stable checkpoint that the coordinator
    /// started from or after the latest [`AgreementCommand::SkipTo`]; others are ignored.
    Block(Block),
    /// Whether agreement has caught up and votes.
    Voting(bool),
    /// A worker without tasks, cache or hold jobs has connected.
    WorkerJoined(WorkerInfo),
    WorkerLeft(WorkerId),
    WorkerEvents(Vec<(WorkerId, WorkerEvent)>),
    JobFinished(JobOutput),
    /// [`Action::SaveCheckpoint`] for this height is durable.
    CheckpointSaved(Height),
    HistoryWritten(HistoryWritten),
    HistoryRead(Box<HistoryReadOutput>),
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
    Agreement(AgreementCommand),
    /// Connect to these members from now on, accept no other keys, and store the membership.
    SetMembership(Membership),
    /// Run the job off the protocol thread, then give [`Input::JobFinished`].
    RunJob(Job),
    /// Make the checkpoint durable, then give [`Input::CheckpointSaved`]. One runs at a time.
    SaveCheckpoint(StableCheckpoint),
    /// Change the history store, then give [`Input::HistoryWritten`]. One runs at a time.
    WriteHistory(HistoryWrite),
    /// Run the read off the protocol thread, then give [`Input::HistoryRead`].
    ReadHistory(HistoryRead),
    /// The replica's own results contradict certified ones. Stop the process with this message; a
    /// restart discards everything after the stable checkpoint.
    Halt(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AgreementCommand {
    /// The pool may have something to propose.
    NotifyWork,
    SetBlockInterval(Duration),
    AvoidLeaders(ReplicaSet),
    /// Blocks up to this height may be discarded.
    Prune(Height),
    /// Deliver the blocks after `position`, with [`super::Coordinator::list_memberships`].
    SkipTo {
        position: Position,
        memberships: Vec<Membership>,
    },
    /// The membership orders blocks from its first height on. A known one may be repeated.
    ScheduleMembership(Membership),
}

/// Whether to vote for a proposed block.
#[derive(Debug)]
pub enum BlockVerdict {
    /// Valid if [`super::are_requests_signed`] holds for `unverified`, which were not in the pool.
    Valid { unverified: Vec<UnverifiedRequest> },
    /// Every correct replica finds the block invalid.
    Invalid(String),
    /// This replica has too much unfinished work to vote for the block now.
    Abstain,
}
