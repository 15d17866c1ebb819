//! What the coordinator's two halves tell each other.
//!
//! Each direction is reliable and ordered, and may have any delay. The halves share only immutable
//! values, and each request's write-once [`ResultSlot`].

use std::sync::Arc;

use selex_types::{
    AbortVote, ClientId, ClientTable, ControlState, Digest, Height, ObjectId, PeerMessage,
    PublicKey, Query, ReplicaId, ReplyKey, ReplyOptions, Report, ResultSlot, Sequence, Signed,
    Snapshot, StageHistograms, StartNonce,
};

use super::admission::PendingCall;
use super::descriptor::BlockDescriptors;
use super::history::{ChangeQuery, ProofQuery};
use super::state::{Cut, Prediction};
use super::subscribers::Subscriber;
use super::{AgreementCommand, ConnectionId, Requester, SharedRequest};
use crate::PeerError;

/// A batch of events from the ordering half, for [`super::Input::Ordering`].
pub struct OrderingEvents(pub(super) Vec<OrderingEvent>);

/// A batch of events from the tracking half, for [`super::OrderingInput::Tracking`].
#[derive(Debug)]
pub struct TrackingEvents(pub(super) Vec<TrackingEvent>);

impl std::fmt::Debug for OrderingEvents {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} ordering events", self.0.len())
    }
}

pub(crate) enum OrderingEvent {
    /// Verified requests of a proposed block that this replica will probably execute. Their inputs
    /// up to the last applied block are right.
    Predicted(Vec<(SharedRequest, Prediction)>),
    Applied(Box<AppliedBlock>),
    Subscribed(Subscription),
    /// `None` once the connection has no reply address.
    ReplyTarget(ConnectionId, Option<ReplyTarget>),
    /// Answers [`TrackingEvent::Installed`]. The events above describe the replaced state until then.
    Installed,
    /// A query that its sender may ask.
    Query(Requester, Query),
    ChangeQuery(ChangeQuery),
    ProofQuery(ProofQuery),
    Voting(bool),
    Status(Box<OrderingStatus>),
    Broadcast(PeerMessage),
    PeerError(ReplicaId, PeerError),
}

/// A final block's effects.
pub(crate) struct AppliedBlock {
    pub descriptors: Arc<BlockDescriptors>,
    /// One per descriptor.
    pub calls: Vec<PendingCall>,
    /// The state after the block.
    pub control: ControlState,
    pub start_nonces: Vec<StartNonce>,
    pub abort_votes: Vec<Signed<AbortVote>>,
    pub cut: Option<Cut>,
    /// The block was old when it arrived, so its requests are probably certified elsewhere.
    pub is_late: bool,
}

/// A connection that waits for the reply to an ordered request.
pub(crate) struct Subscription {
    pub subscriber: Subscriber,
    pub request_digest: Digest,
    pub sequence: Sequence,
    pub result_slot: ResultSlot,
}

/// How a connection with a reply address gets its replies.
#[derive(Clone, Copy)]
pub(crate) struct ReplyTarget {
    pub key: ReplyKey,
    pub options: ReplyOptions,
}

/// Sent with each tick.
#[derive(Default)]
pub(crate) struct OrderingStatus {
    pub administrator_keys: Vec<PublicKey>,
    /// See [`selex_types::ReplicaStatus::are_numbers_unambiguous`].
    pub are_numbers_unambiguous: bool,
    pub pooled_request_count: u64,
    /// The pooled requests that arrived before their deadlines.
    pub timely_request_count: u64,
    /// Refusals count as overload only then, since anyone can cause one.
    pub is_saturated: bool,
    /// See [`super::OrderingInput::OrderingDelay`].
    pub ordering_delay: std::time::Duration,
    /// The uncertified work at which a proposer stops.
    pub window_cost_us: u64,
    /// These two count from the previous status.
    pub refused_request_count: u64,
    pub stages: StageHistograms,
}

#[derive(Debug)]
pub(crate) enum TrackingEvent {
    Progress(Progress),
    Conditions(Conditions),
    /// The reports to propose, in place of the earlier ones. Their signatures are verified.
    Reports(Vec<Signed<Report>>),
    /// The nonces for the next proposal, in place of the earlier ones.
    StartNonces(Vec<StartNonce>),
    /// The abort votes for the next proposal, in place of the earlier ones.
    AbortVotes(Vec<Signed<AbortVote>>),
    CostFactors(ReplicaId, Vec<(ClientId, u32)>),
    /// A checkpoint of applied blocks is stable and on disk.
    Stabilized(Arc<Snapshot>),
    /// A checkpoint from peers is on disk, and replaces the state.
    Installed(Arc<Snapshot>, Vec<ClientTable>),
    /// It goes through the ordering half, so that it follows the commands for earlier events.
    Agreement(AgreementCommand),
}

/// What has happened to the ordered requests since the previous batch.
#[derive(Debug, Default)]
pub(crate) struct Progress {
    /// The last block that the tracking half has handled.
    pub height: Height,
    /// Requests that no longer count as unfinished work. One may be repeated.
    pub finished: Vec<Sequence>,
    /// The full table nodes that those requests have changed.
    pub full_node_sizes: Vec<NodeSize>,
    pub execution_costs: Vec<ExecutionCost>,
    pub load_corrections_us: Vec<i32>,
}

/// The certified size of a table node after request `sequence`, rounded down to its size class.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NodeSize {
    pub node: ObjectId,
    pub sequence: Sequence,
    pub byte_count: usize,
}

/// What this replica's execution of a request cost, beside its charge.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ExecutionCost {
    pub client: ClientId,
    pub declared_us: u32,
    pub measured_us: u64,
}

/// What limits admission. Sent with each tick.
#[derive(Debug, Default)]
pub(crate) struct Conditions {
    /// The execution threads of a typical replica.
    pub median_thread_count: u64,
    /// The highest height that f + 1 peers claim to have applied.
    pub quorum_height: Height,
    /// See [`super::Context::quorum_delay`].
    pub quorum_delay: std::time::Duration,
    /// See [`super::Context::checkpoint_backlog`].
    pub checkpoint_backlog: f64,
    /// A stable checkpoint that the voters have too.
    pub common_checkpoint: Option<Arc<Snapshot>>,
    pub history: super::history::HistoryLimits,
    pub blocked: Arc<super::monitor::Blocked>,
    /// See [`super::Context::is_draining`].
    pub is_draining: bool,
    /// No block has had this process's start nonce, so it would not know a new request as new.
    pub is_starting: bool,
    pub common_versions: selex_types::CommonVersions,
    /// Totals since the start.
    pub certified_count: u64,
    pub certification_wait_us: u64,
}
