//! The messages between replicas.
//!
//! A frame is a version, a [`Header`], and up to [`MAX_FRAME_MESSAGE_COUNT`] messages. Every frame
//! thus tells the receiver where the sender stands, at no extra cost in system calls.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use selex_types::limits::SYNC_CHUNK_BYTES;
use selex_types::{Digest, ReplicaSet};

use crate::BlockId;
use crate::block::{BLOCK_OVERHEAD_BYTES, BlockBody};
use crate::block_clock::ClockResponse;
use crate::compression::CompressedBlock;

const MAX_FRAME_MESSAGE_COUNT: usize = 8;
const MAX_RESPONSE_BLOCK_COUNT: usize = SYNC_CHUNK_BYTES.div_ceil(BLOCK_OVERHEAD_BYTES);
/// Exceeds the size of a certificate of the largest membership.
const MAX_ENGINE_MESSAGE_BYTES: usize = 8 << 10;

/// A view of an epoch. The default precedes every view.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Position {
    pub epoch: u64,
    pub view: u64,
}

/// Unsigned claims of the sender. They affect timing, and never what is final.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub position: Position,
    /// The replicas that should not lead. It includes the sender while that cannot lead.
    pub suspects: ReplicaSet,
    /// The sender wants to abandon the term of `position`.
    pub is_abandoning: bool,
    /// The sender needs views to pass before it may vote.
    pub is_rejoining: bool,
    /// The entry replicas to whose batches a proposal for the sender should not refer.
    pub unreliable_entries: ReplicaSet,
}

/// The library's network channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Channel {
    Vote,
    Certificate,
    Resolver,
}

/// An epoch, and the block that its first block extends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    pub epoch: u64,
    pub genesis: BlockId,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Engine {
        epoch: u64,
        channel: Channel,
        bytes: Bytes,
    },
    Proposal(BlockBody),
    /// Asks for the block `digest` and its nearest ancestors, `block_count` blocks at most.
    BlockRequest {
        digest: Digest,
        block_count: u64,
    },
    /// Newest first, up to the block that reaches `SYNC_CHUNK_BYTES`. Empty if the sender lacks the
    /// block.
    BlockResponse {
        digest: Digest,
        #[borsh(deserialize_with = "selex_types::deserialize_list::<MAX_RESPONSE_BLOCK_COUNT, _>")]
        blocks: Vec<BlockBody>,
    },
    /// Asks for a summary.
    Probe {
        nonce: u64,
    },
    /// The sender's epoch, or the one that it would start. Its newest certificates precede it.
    Summary {
        nonce: Option<u64>,
        origin: Origin,
    },
    /// Asks for the time of the recipient's block clock.
    ClockRequest {
        token: u64,
    },
    ClockResponse(ClockResponse),
    CompressedProposal(CompressedBlock),
}

/// The tag of a frame. The transport converts frames of other wire versions to this format.
const FRAME_FORMAT: u16 = 6;

pub fn encode_frame(header: Header, messages: &[Message]) -> Bytes {
    assert!(messages.len() <= MAX_FRAME_MESSAGE_COUNT, "{} messages in a frame", messages.len());
    selex_types::encode(&(FRAME_FORMAT, header, messages))
}

pub fn decode_frame(mut bytes: &[u8]) -> io::Result<(Header, Vec<Message>)> {
    let reject = |reason: String| Err(io::Error::new(io::ErrorKind::InvalidData, reason));
    let version = u16::deserialize(&mut bytes)?;
    if version != FRAME_FORMAT {
        return reject(format!("frame format {version} is not {FRAME_FORMAT}"));
    }
    let (header, message_count) = <(Header, u32)>::deserialize(&mut bytes)?;
    if message_count as usize > MAX_FRAME_MESSAGE_COUNT {
        return reject(format!(
            "{message_count} messages exceed the limit of {MAX_FRAME_MESSAGE_COUNT}"
        ));
    }
    let messages = (0..message_count)
        .map(|_| Message::deserialize(&mut bytes))
        .collect::<io::Result<Vec<_>>>()?;
    if !bytes.is_empty() {
        return reject(format!("{} bytes follow the last message", bytes.len()));
    }
    if !messages.iter().all(Message::is_within_limits) {
        return reject("a block, response, vote or certificate exceeds its size limit".to_owned());
    }
    Ok((header, messages))
}

impl Message {
    fn is_within_limits(&self) -> bool {
        match self {
            Self::Engine { bytes, .. } => bytes.len() <= MAX_ENGINE_MESSAGE_BYTES,
            Self::Proposal(block) => block.is_within_limits(),
            Self::CompressedProposal(block) => block.is_within_limits(),
            // Each block costs the receiver three hashes, however small it is.
            Self::BlockResponse { blocks, .. } => {
                blocks.split_last().is_none_or(|(last, others)| {
                    let byte_count: usize = others.iter().map(BlockBody::get_memory_bytes).sum();
                    byte_count < SYNC_CHUNK_BYTES && last.is_within_limits()
                })
            }
            Self::BlockRequest { .. }
            | Self::Probe { .. }
            | Self::Summary { .. }
            | Self::ClockRequest { .. }
            | Self::ClockResponse(_) => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use selex_types::{Height, Timestamp};

    use super::*;
    use crate::block_store::BlockStore;
    use crate::fetcher::{Fetch, collect_response};

    #[test]
    fn block_response_may_not_exceed_the_largest_correct_one() {
        let mut digest = Digest([0; 32]);
        let create_block = |height| {
            let (height, time, payload) = (Height(height), Timestamp(height), Bytes::new());
            let block = BlockBody { height, time, parent: digest, payload };
            digest = block.compute_digest();
            block
        };
        let store = BlockStore::from_logged_blocks((1..5000).map(create_block).collect());
        let is_accepted = |blocks: &[BlockBody]| {
            let response = Message::BlockResponse { digest, blocks: blocks.to_vec() };
            decode_frame(&encode_frame(Header::default(), &[response])).is_ok()
        };
        let mut blocks = collect_response(&store, Fetch { digest, block_count: u64::MAX });
        assert!(is_accepted(&blocks) && is_accepted(&[]));
        blocks.push(blocks[0].clone());
        assert!(!is_accepted(&blocks));
    }
}
