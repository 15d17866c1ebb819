//! Limits and format versions. They are part of the protocol: all replicas must agree on them.

/// Version of the replicated state inside a checkpoint.
pub const STATE_VERSION: u16 = crate::Revision::NEWEST.get_state_version();

pub const MAX_REPLICA_COUNT: usize = 64;
pub const MAX_WORKER_COUNT: usize = 256;
pub const MAX_BUCKET_COUNT: u16 = 16_384;
pub const MAX_CLIENT_COUNT: usize = 100_000;
pub const MAX_CLIENT_WEIGHT: u16 = 1024;
/// Keys of one client.
pub const MAX_CLIENT_KEY_COUNT: usize = 16;
/// Longest client name, host address or error message.
pub const MAX_TEXT_BYTES: usize = 512;

pub const PAGE_BYTES: usize = 8 << 10;
/// Largest object that is not shared.
pub const MAX_OBJECT_BYTES: usize = 8 << 20;
/// Every replica maintains a shared object, so only a repair or a backup fetches it whole.
pub const MAX_SHARED_OBJECT_BYTES: usize = 24 << 20;
/// Pages of any object.
pub const MAX_PAGE_COUNT: usize = MAX_SHARED_OBJECT_BYTES / PAGE_BYTES;
pub const MAX_PAYLOAD_BYTES: usize = 64 << 10;
pub const MAX_REPLY_BYTES: usize = 64 << 10;
/// A replica closes a client's connection that has more unsent bytes.
pub const MAX_UNSENT_CLIENT_BYTES: usize = 16 << 20;
pub const MAX_ACCESS_COUNT: usize = 32;
/// Companions of one object. A power of two.
pub const MAX_COMPANION_COUNT: u8 = 16;
/// A node of a growing table is full from this size on, and new entries then go to its children.
pub const TABLE_NODE_BYTES: usize = 1 << 20;
/// The same for a node of a client's key index, which executors usually have to fetch.
pub const KEY_INDEX_NODE_BYTES: usize = 64 << 10;
/// Largest node below a root of a key index. It gets at most a sixteenth of the root's keys.
pub const MAX_KEY_INDEX_CHILD_BYTES: usize = MAX_OBJECT_BYTES / 16;
/// A key index stops at the level where a node gets at most this many keys of its client's quota.
/// A client can use two quotas within one retention, and the node holds them with the longest replies.
pub const KEY_QUOTA_PER_INDEX_NODE: u64 = 132;
/// The least that a read counts for in a scrub: about the cost of a random one.
pub const MIN_SCRUB_BYTES: u64 = 16 << 10;
pub const MAX_REQUEST_COST_US: u32 = 100_000;
pub const MAX_BLOCK_BYTES: usize = 4 << 20;

pub const MAX_DATASET_BYTES: u64 = 2 << 30;
/// Names of datasets. Each has at most one active and one staged version.
pub const MAX_DATASET_COUNT: usize = 16;
/// The replicated state lists this many of the latest replaced or removed versions.
pub const MAX_FORMER_DATASET_COUNT: usize = 128;
/// Archivers that may be attached at once.
pub const MAX_ARCHIVER_COUNT: usize = 16;
pub const MAX_DATASET_NAME_BYTES: usize = 64;
/// A dataset's bytes start at a multiple of this address.
pub const DATASET_ALIGNMENT: usize = 4096;

/// Largest message that a client may send.
pub const MAX_CLIENT_MESSAGE_BYTES: usize = MAX_PAYLOAD_BYTES + 1024;
/// Largest message that a replica or worker may send, except a response to a fetch.
pub const MAX_PEER_MESSAGE_BYTES: usize = MAX_OBJECT_BYTES + (1 << 20);
pub const MAX_FETCH_RESPONSE_BYTES: usize = MAX_SHARED_OBJECT_BYTES + (1 << 20);
/// Items of one [`crate::PeerMessage::ReceiptQuery`].
pub const MAX_QUERIED_RECEIPT_COUNT: usize = 8192;
/// Items of one [`crate::PeerMessage::NoResult`].
pub const MAX_NO_RESULT_COUNT: usize = 4096;
/// Items of one [`crate::PeerMessage::CostFactors`].
pub const MAX_COST_FACTOR_COUNT: usize = 64;
/// The versions that one replica may search for at a time.
pub const MAX_SEARCH_COUNT: usize = 256;
/// Items of one [`crate::PeerMessage::Missing`]. It answers all queries since the sender's last tick,
/// and a peer's budget pays for a sixth of this at once.
pub const MAX_MISSING_VERSION_COUNT: usize = 1 << 16;
/// Largest part of a checkpoint partition or of the history in one response.
pub const SYNC_CHUNK_BYTES: usize = 1 << 20;

/// A session's identifier is this plus the block time of its creation. Release 0.1 used the client's
/// own clock without an offset, so no floor that a wrong clock raised then excludes a session now.
pub const SESSION_ID_OFFSET: u64 = 1 << 52;
/// A session's request numbers must be less than this far past its acknowledged number.
pub const SESSION_WINDOW: u64 = 16_384;

/// How long an idempotency key is retained after its first use, in running time.
pub const IDEMPOTENCY_KEY_RETENTION: std::time::Duration = std::time::Duration::from_hours(24);
/// Largest reply that a write with an idempotency key may declare.
pub const MAX_KEYED_REPLY_BYTES: usize = 1024;

/// Blocks between ordering a membership change and its first block.
pub const MEMBERSHIP_ACTIVATION_DELAY: u64 = 64;
