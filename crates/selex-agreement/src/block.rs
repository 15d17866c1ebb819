//! A block as it is sent and stored.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use selex_types::limits::MAX_BLOCK_BYTES;
use selex_types::{Block, Digest, Height, Timestamp};

use crate::BlockId;

/// What a block counts against a memory limit beyond its payload.
pub const BLOCK_OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockBody {
    pub height: Height,
    pub time: Timestamp,
    pub parent: Digest,
    pub payload: Bytes,
}

impl BlockBody {
    pub fn compute_digest(&self) -> Digest {
        let fields = (self.height, self.time, self.parent, Digest::of_bytes(&self.payload));
        Digest::of_value("selex block", &fields)
    }

    pub fn is_within_limits(&self) -> bool {
        self.payload.len() <= MAX_BLOCK_BYTES
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.payload.len() + BLOCK_OVERHEAD_BYTES
    }

    pub fn to_block(&self, digest: Digest) -> Block {
        Block { height: self.height, time: self.time, digest, payload: self.payload.clone() }
    }

    pub fn to_id(&self, digest: Digest) -> BlockId {
        BlockId { height: self.height, digest, time: self.time }
    }
}
