//! What a driver gives the ordering half, and what it does for it.

use std::time::Duration;

use selex_types::{
    Block, Digest, Query, ReplySubscription, RequestBatch, RequestId, ServerMessage, Timestamp,
};

use crate::coordinator::{
    AgreementCommand, ConnectionId, OrderingEvents, PlannedBatch, Requester, TrackingEvents,
    UnverifiedRequest,
};

#[derive(Debug)]
pub enum OrderingInput {
    Tick,
    /// Clients' requests, and the connection of each.
    Submit(PlannedBatch, Vec<ConnectionId>),
    Subscribe(ConnectionId, ReplySubscription),
    /// A connection that has sent [`Self::Subscribe`] has ended.
    ConnectionClosed(ConnectionId),
    Poll {
        connection: ConnectionId,
        id: RequestId,
        request_digest: Digest,
        deadline: Timestamp,
    },
    /// A connection asks for [`ServerMessage::Time`] with this marker.
    GetTime(ConnectionId, u64),
    /// Its response is an action of either half.
    Query(Requester, Query),
    /// A final block. Blocks come in order, after the stable checkpoint that the coordinator
    /// started from or after the latest [`AgreementCommand::SkipTo`]; others are ignored.
    Block(Block),
    /// Whether agreement has caught up and votes.
    Voting(bool),
    /// Agreement's estimate of the time from a proposal until it is final.
    OrderingDelay(Duration),
    /// The blocks that this replica proposed before this time have left its links to a quorum.
    AcknowledgedTime(Timestamp),
    /// The requests that [`BlockVerdict::Valid`] listed for the block with this digest are signed.
    SignaturesVerified(Digest),
    Tracking(TrackingEvents),
}

#[derive(Debug)]
pub enum OrderingAction {
    SendToClient {
        connection: ConnectionId,
        message: ServerMessage,
    },
    /// Send the batch to all peers, and give it to agreement.
    Forward(RequestBatch),
    Agreement(AgreementCommand),
    SendToTracking(OrderingEvents),
    /// This build cannot apply a final block. Stop the process with this message.
    Halt(String),
}

/// Whether to vote for a proposed block.
#[derive(Debug)]
pub enum BlockVerdict {
    /// Valid if [`crate::coordinator::are_requests_signed`] holds for `unverified`, which were not in
    /// the pool.
    Valid { unverified: Vec<UnverifiedRequest> },
    /// Every correct replica finds the block invalid.
    Invalid(String),
    /// This replica has too much unfinished work to vote for the block now.
    Abstain,
}
