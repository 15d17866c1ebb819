//! Messages between the coordinators of different replicas, apart from agreement's own.
//! Links are authenticated and may lose messages.

mod receipt;

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::limits::{
    MAX_COST_FACTOR_COUNT, MAX_MISSING_VERSION_COUNT, MAX_NO_RESULT_COUNT,
    MAX_QUERIED_RECEIPT_COUNT, MAX_SEARCH_COUNT, MAX_WORKER_COUNT,
};
use crate::{
    AbortVote, BucketSet, Certificate, CheckpointHeader, CheckpointVote, ClientId, Height,
    HistoryChunk, HistoryInventory, Manifest, Membership, NoResultCause, ObjectVersion, Report,
    Sequence, Signed, WorkerInfo, deserialize_list, since_wire_7,
};

pub use receipt::*;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    Heartbeat(Heartbeat),
    Receipts(ReceiptBatch),
    /// Asks for a receipt for each of these requests whose outcome the recipient trusts.
    ReceiptQuery(
        #[borsh(deserialize_with = "deserialize_list::<{ MAX_QUERIED_RECEIPT_COUNT }, _>")]
        Vec<Sequence>,
    ),
    /// The requests for which the sender cannot get a result.
    NoResult(
        #[borsh(deserialize_with = "deserialize_list::<{ MAX_NO_RESULT_COUNT }, _>")]
        Vec<(Sequence, NoResultCause)>,
    ),
    CheckpointVote(Signed<CheckpointVote>),
    Report(Signed<Report>),
    /// The sender's current membership and live workers.
    Announcement {
        membership: Membership,
        #[borsh(deserialize_with = "deserialize_list::<{ MAX_WORKER_COUNT }, _>")]
        workers: Vec<WorkerInfo>,
    },
    SyncRequest(SyncRequest),
    SyncResponse(SyncResponse),
    HistoryInventory(HistoryInventory),
    /// Asks for a certified checkpoint of this membership epoch.
    EpochCheckpointRequest {
        epoch: u64,
    },
    /// Asks for the first stored checkpoint that covers a record after `after`.
    PeriodicCheckpointRequest {
        after: Sequence,
    },
    /// Answers either request, or follows a [`Self::HistoryResponse`] whose records it certifies.
    HistoryCheckpoint(Box<CheckpointHeader>),
    /// Asks for the history up to the record `last`: one chunk, or as many as fit in `max_bytes`.
    HistoryRequest {
        last: Sequence,
        max_bytes: u32,
    },
    /// Consecutive chunks, newest first, from the one that has `last`. Empty if the sender lacks it.
    HistoryResponse {
        last: Sequence,
        chunks: Vec<HistoryChunk>,
    },
    /// The clients whose recent requests cost the sender several times what they declared, each
    /// with that factor. It replaces the sender's previous list.
    CostFactors(
        #[borsh(deserialize_with = "deserialize_list::<{ MAX_COST_FACTOR_COUNT }, _>")]
        Vec<(ClientId, u32)>,
    ),
    /// Asks which of these versions the recipient lacks.
    MissingQuery(
        #[borsh(deserialize_with = "deserialize_list::<{ MAX_SEARCH_COUNT }, _>")]
        Vec<ObjectVersion>,
    ),
    /// None of the sender's workers has these versions.
    Missing {
        stable_height: Height,
        applied_sequence: Sequence,
        #[borsh(deserialize_with = "deserialize_list::<{ MAX_MISSING_VERSION_COUNT }, _>")]
        versions: Vec<ObjectVersion>,
    },
    AbortVote(#[borsh(deserialize_with = "deserialize_abort_vote")] Signed<AbortVote>),
    /// The buckets of an overdue checkpoint that lack f + 1 holders among the votes that the sender
    /// has. It replaces the sender's previous list.
    MissingHolders {
        height: Height,
        buckets: BucketSet,
    },
    /// The buckets of which the sender is no holder. It is repeated while those are others than the
    /// ones that the sender does not maintain.
    AbsentBuckets(BucketSet),
}

/// The vote's own decoder has no limits, since a final block of release 0.5 may have a larger one.
fn deserialize_abort_vote(reader: &mut impl Read) -> io::Result<Signed<AbortVote>> {
    let vote = Signed::<AbortVote>::deserialize_reader(&mut reader.take(AbortVote::MAX_BYTES))?;
    match vote.body.is_within_limits() {
        true => Ok(vote),
        false => Err(io::Error::other("an abort vote has more statements than its limit")),
    }
}

/// A replica's unverified claim about its progress.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// The number of the revision in force.
    pub revision: u8,
    pub applied_height: Height,
    pub stable_height: Height,
    /// The last request of a stable checkpoint in which every replica has claimed all of its own
    /// buckets. No version up to it depends on a substitute.
    pub maintained_sequence: Sequence,
    pub is_ready: bool,
    /// The sender is about to stop, or its link is congested, so it should get no requests.
    pub declines_tasks: bool,
    /// The mean cost of the tasks inside the sender's workers, over about the last second.
    pub load_us: u32,
    /// The ordering delay that the sender has measured.
    pub ordering_delay_ms: u32,
    pub recovery: crate::RecoveryStatus,
    /// The sender waits for a block that has this nonce.
    pub start_nonce: Option<crate::StartNonce>,
    /// The sender's local time.
    pub sent_at_us: u64,
    /// `sent_at_us` of the last heartbeat that the sender has from the recipient, or 0. It acknowledges
    /// the recipient's earlier messages.
    pub echo_us: u64,
    /// The sender has many clients, so executors should reply to them through it.
    #[borsh(
        serialize_with = "since_wire_7::serialize",
        deserialize_with = "since_wire_7::deserialize"
    )]
    pub relays_replies: bool,
}

/// A request for checkpoint state. Naming a checkpoint leases it for a bounded time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SyncRequest {
    /// Asks for the latest stable checkpoint.
    Checkpoint,
    /// Asks for up to [`crate::limits::SYNC_CHUNK_BYTES`] of a partition.
    Chunk(ChunkId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ChunkId {
    pub height: Height,
    pub partition: u32,
    pub offset: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SyncResponse {
    Checkpoint {
        certificate: Certificate,
        manifest: Box<Manifest>,
    },
    /// `bytes` is `None` if the sender does not have that checkpoint.
    Chunk {
        id: ChunkId,
        bytes: Option<Bytes>,
    },
}
