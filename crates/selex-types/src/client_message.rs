//! Messages between a client and a replica's coordinator.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ChangeBatch, CheckpointHeader, ClientId, Digest, Height, HistoryChunk, Membership,
    ReplicaStatus, Request, RequestId, RequestResult, Sequence, SyncRequest, SyncResponse,
    Timestamp, WorkerInfo,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ClientMessage {
    /// The request's executors reply.
    Submit(Request, CallProgress),
    /// Asks for the reply to a submitted request. Any replica answers once it trusts the outcome.
    Poll {
        id: RequestId,
        request_digest: Digest,
        /// The deadline of the request's latest attempt.
        deadline: Timestamp,
    },
    Query {
        query_id: u64,
        query: Query,
    },
    /// Asks for [`ServerMessage::Time`]. Only a replica that votes answers. Of several that it reads
    /// together, it answers the last.
    GetTime {
        marker: u64,
    },
    /// Makes this connection receive the replies to the forwarded requests with the proven address and a listed key, and
    /// gives that address to the requests that the replica forwards for it.
    Subscribe(crate::ReplySubscription),
}

/// What a client reports about the call behind a submission. It is unsigned, and changes no outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CallProgress {
    /// The time since the request's first call. It saturates, which bounds a liar's effect on a mean.
    pub wait_ms: u16,
    /// The request was submitted before.
    pub is_retry: bool,
    /// The recipient is an entry replica, and is asked to forward the request to the others.
    pub needs_forwarding: bool,
    /// The time until the caller's timeout. It saturates, and 0 means that it is unknown.
    pub remaining_ms: u16,
}

impl CallProgress {
    /// Returns whether the caller's timeout is known to have passed, `elapsed` after the submission.
    pub fn has_timed_out(self, elapsed: std::time::Duration) -> bool {
        (1..u16::MAX).contains(&self.remaining_ms) && elapsed.as_millis() > self.remaining_ms.into()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ServerMessage {
    /// A client accepts `answer` once f + 1 distinct replicas have sent it.
    Reply {
        request_digest: Digest,
        answer: Answer,
    },
    /// One replica's refusal. It says nothing about whether the request takes effect.
    Refusal {
        request_digest: Digest,
        reason: Refusal,
    },
    QueryResponse {
        query_id: u64,
        response: QueryResponse,
    },
    Time {
        /// The replica's estimate of the time that a block proposed now would have.
        time: Timestamp,
        /// Its block clock, which is earlier while the last block is dated ahead.
        block_clock: Timestamp,
        /// Its estimate of how long that block would take to become final.
        ordering_delay_ms: u32,
        /// That of its membership, so that clients need not poll for a newer one.
        epoch: u64,
        /// That of the request. It shows how far the replica has read, and when it was asked.
        marker: u64,
    },
    /// Confirms [`ClientMessage::Subscribe`].
    Subscribed {
        /// The number of keys that the connection has in total.
        key_count: u32,
    },
    /// The entry replica has pooled the request, but cannot forward it. Send it to the others.
    NotForwarded {
        request_digest: Digest,
    },
    /// Only for a connection with [`crate::ReplyOptions::is_relayed`].
    RelayedReply(crate::RelayedReply),
}

impl ServerMessage {
    /// The first byte of an encoded [`Self::QueryResponse`].
    pub const QUERY_RESPONSE_TAG: u8 = 2;
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// The request took effect once, at `sequence`.
    Ordered { sequence: Sequence, result: RequestResult },
    /// The request is malformed, oversized or wrongly signed, and never takes effect.
    Invalid(String),
    /// Another request has this number, so this one never takes effect.
    NumberReused,
    /// The client acknowledged this number. The request no longer executes, but may have earlier.
    Acknowledged,
    /// The session was evicted. The request no longer executes, but may have earlier.
    SessionExpired,
    /// The replica has applied a block that is later than `deadline`, and the request was not
    /// ordered up to there. So only an attempt with a later deadline can take effect.
    Expired { deadline: Timestamp },
    /// The session was evicted, and the request no longer executes. If it did earlier, it is a read or
    /// has an idempotency key, so a new number cannot give it a second effect.
    SessionClosed,
}

impl Answer {
    pub fn compute_digest(&self) -> Digest {
        Digest::of_value("selex answer", self)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    /// The request would wait too long for its deadline.
    Overloaded,
    /// The client retains too many replies. Send an attempt that acknowledges more of them.
    ReplyQuotaExceeded,
    /// The replica is catching up. Send the same request again later.
    NotReady,
    /// A poll named a request that the replica does not have. Send the request again.
    UnknownRequest,
    /// The client is unregistered or revoked, or the key is not one of its keys or may not send
    /// this request.
    Unauthorized,
    /// The request needs a logic version or a revision that is not in force, or sets one that the
    /// replica lacks.
    UnsupportedLogicVersion,
    /// The history has no space for more of the client's records until the archiver catches up.
    ArchiverBehind,
    /// Like `Overloaded`, but the limit does not concern the client's other requests: the request
    /// names a hot object or a table without space, or the service forbids it.
    Throttled,
    /// No archiver is attached, and the client's records would displace those of others.
    HistoryShareExceeded,
    /// The request needs an object that no running worker holds.
    NoHolder,
}

/// A question to one replica. Nothing is ordered, so the requester verifies or compares responses.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Query {
    Status,
    Membership,
    /// Asks for the changes of `client`'s objects by the certified requests after `after`. It needs
    /// a connection authenticated with that client's key.
    Changes {
        client: ClientId,
        after: Sequence,
        /// Whether `after` is known to be a number of this cluster.
        is_cluster_known: bool,
    },
    /// Asks whether the connection's key is one of those of `client`.
    KeyAccess {
        client: ClientId,
    },
    /// Asks for the proof of the request `sequence`. It needs a connection authenticated with the key of
    /// `client`, who has sent the request or is an administrator.
    Proof {
        client: ClientId,
        sequence: Sequence,
    },
    /// The queries from this one on need a connection authenticated with an administrator's key.
    Sync(SyncRequest),
    /// Keeps the object versions of the stable checkpoint at this height on disk for a minute.
    /// Repeat it to renew the lease.
    LeaseObjects(Height),
    /// Makes all replicas search for an object version that none has delivered. Repeat it for the
    /// result.
    SearchVersion(crate::ObjectVersion),
    /// Asks where the replica's objects can be fetched.
    Workers,
    /// Asks for records from `first` on, up to the latest certified checkpoint.
    History {
        first: Sequence,
    },
    /// Asks for a certified checkpoint that covers a record after `after`.
    HistoryCheckpoint {
        after: Sequence,
    },
    /// Says that an archive has these records, so that the replica protects the
    /// later ones. `None` says that no archiver will fetch them.
    AcknowledgeArchive(Option<ArchivedRange>),
    /// Asks for the replica's time of day.
    Clock,
    /// Makes the replica verify all its stored objects at once.
    Scrub,
    /// Starts or ends the drain of a connected worker, or without one, of the coordinator. The
    /// response is the status. Otherwise a drain ends only with its process.
    Drain {
        worker: Option<crate::WorkerId>,
        is_draining: bool,
    },
    /// Ends this connection's [`Self::LeaseObjects`] of this height.
    ReleaseObjects(Height),
    /// Starts or ends one command's drain of the coordinator, and leaves those of other commands. The
    /// end of a [`Self::Drain`] ends all. The response is the status.
    ReserveStop {
        command_id: u64,
        is_reserved: bool,
    },
}

/// The requests of an archive: those after `base` up to `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchivedRange {
    pub base: Sequence,
    pub last: Sequence,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum QueryResponse {
    Status(Box<ReplicaStatus>),
    Membership(Membership),
    Sync(SyncResponse),
    LeaseObjects {
        is_granted: bool,
    },
    /// `is_lost` holds once all replicas have stated that they have no copy.
    SearchVersion {
        is_lost: bool,
    },
    Workers(Vec<WorkerInfo>),
    /// Consecutive chunks, from the one that has the requested record. `oldest_retained` is past
    /// that record if the replica has released it or never had it.
    History {
        oldest_retained: Sequence,
        chunks: Vec<HistoryChunk>,
    },
    /// An earlier checkpoint if the requester is far behind, else the latest, if that is late enough.
    HistoryCheckpoint(Option<Box<CheckpointHeader>>),
    /// The archiver's position, once it is on the replica's disk.
    ArchiveAcknowledged(Option<Sequence>),
    /// It ends at the latest certified request at most, also if that precedes the requested one.
    Changes(ChangeBatch),
    /// The replica has released the next request or never had it.
    ChangesDiscarded,
    /// The position names no cluster, and the replica cannot rule out that this one was restored.
    ChangesAmbiguous,
    Unauthorized,
    Clock(Timestamp),
    /// The scrub has ended when [`crate::ScrubStatus::finished_request_number`] reaches this number.
    ScrubStarted {
        request_number: u64,
    },
    KeyAccess(crate::KeyAccess),
    Proof(crate::ProofResponse),
    /// Replaces a refusal while the replica catches up, since its state may be outdated.
    NotReady,
    /// [`Query::LeaseObjects`] is granted, but keeps over half of the superseded versions that a lease may.
    LeaseExpiring,
}
