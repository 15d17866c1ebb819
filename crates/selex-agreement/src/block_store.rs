//! The blocks that this replica holds, all in memory.
//!
//! A block from a peer is a candidate, and counts against that peer's quota, until a vote or a
//! finalization retains it. A retained block stays until it is pruned.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::Instant;

use selex_types::limits::{MAX_BLOCK_BYTES, MEMBERSHIP_ACTIVATION_DELAY};
use selex_types::{Digest, Height, ReplicaId};

use crate::BatchCopies;
use crate::block::BlockBody;
use crate::log::Log;

const CANDIDATE_BYTES_PER_PEER: usize = 4 * MAX_BLOCK_BYTES;
const CANDIDATE_COUNT_PER_PEER: usize = 2 * MEMBERSHIP_ACTIVATION_DELAY as usize;

#[derive(Default)]
pub struct BlockStore {
    blocks: HashMap<Digest, StoredBlock>,
    retained: BTreeSet<(Height, Digest)>,
    quotas: BTreeMap<ReplicaId, Quota>,
}

struct StoredBlock {
    body: BlockBody,
    retention: Retention,
    /// Absent if the block was recovered from the log.
    received_at: Option<Instant>,
    /// Empty once the application has them.
    copies: BatchCopies,
}

impl StoredBlock {
    fn new(body: BlockBody, retention: Retention, received_at: Option<Instant>) -> Self {
        Self { body, retention, received_at, copies: Vec::new() }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Retention {
    Candidate,
    InMemory,
    Logged,
}

/// The latest blocks that one peer supplied, with their sizes.
#[derive(Default)]
struct Quota {
    blocks: VecDeque<(Digest, usize)>,
    byte_count: usize,
}

impl BlockStore {
    pub fn from_logged_blocks(blocks: Vec<BlockBody>) -> Self {
        let mut store = Self::default();
        for block in blocks {
            let digest = block.compute_digest();
            store.retained.insert((block.height, digest));
            let stored = StoredBlock::new(block, Retention::Logged, None);
            store.blocks.insert(digest, stored);
        }
        store
    }

    pub fn get(&self, digest: Digest) -> Option<&BlockBody> {
        self.blocks.get(&digest).map(|stored| &stored.body)
    }

    pub fn get_received_at(&self, digest: Digest) -> Option<Instant> {
        self.blocks.get(&digest)?.received_at
    }

    /// Ignores `copies` that are larger than the block, so that its sender's quota bounds them too.
    pub fn set_copies(&mut self, digest: Digest, copies: BatchCopies) {
        if let Some(stored) = self.blocks.get_mut(&digest)
            && size_of_val(copies.as_slice()) <= stored.body.get_memory_bytes()
        {
            stored.copies = copies;
        }
    }

    pub fn take_copies(&mut self, digest: Digest) -> BatchCopies {
        self.blocks
            .get_mut(&digest)
            .map(|stored| std::mem::take(&mut stored.copies))
            .unwrap_or_default()
    }

    pub fn is_logged(&self, digest: Digest) -> bool {
        matches!(self.blocks.get(&digest), Some(StoredBlock { retention: Retention::Logged, .. }))
    }

    /// Iterates over the block `digest` and its ancestors, until one is absent.
    pub fn iterate_ancestry(&self, digest: Digest) -> impl Iterator<Item = (Digest, &BlockBody)> {
        let find = |digest| Some((digest, self.get(digest)?));
        std::iter::successors(find(digest), move |(_, block)| find(block.parent))
    }

    pub fn insert_candidate(
        &mut self,
        sender: ReplicaId,
        digest: Digest,
        block: BlockBody,
        now: Instant,
    ) {
        if self.blocks.contains_key(&digest) {
            return;
        }
        let quota = self.quotas.entry(sender).or_default();
        quota.byte_count += block.get_memory_bytes();
        quota.blocks.push_back((digest, block.get_memory_bytes()));
        let stored = StoredBlock::new(block, Retention::Candidate, Some(now));
        self.blocks.insert(digest, stored);
        while (quota.byte_count > CANDIDATE_BYTES_PER_PEER
            || quota.blocks.len() > CANDIDATE_COUNT_PER_PEER)
            && let Some((oldest, byte_count)) = quota.blocks.pop_front()
        {
            quota.byte_count -= byte_count;
            if self.blocks.get(&oldest).is_some_and(|old| old.retention == Retention::Candidate) {
                self.blocks.remove(&oldest);
            }
        }
    }

    /// Keeps the block `digest` until it is pruned.
    pub fn retain_block(&mut self, digest: Digest) {
        self.raise_retention(digest, Retention::InMemory);
    }

    /// Retains the block `digest`, and appends it to `log` unless it is there.
    pub fn persist_block(&mut self, digest: Digest, log: &mut Log) {
        if let Some(block) = self.raise_retention(digest, Retention::Logged) {
            log.append_block(block.clone());
        }
    }

    /// Returns the block if its retention changed.
    fn raise_retention(&mut self, digest: Digest, target: Retention) -> Option<&BlockBody> {
        let stored = self.blocks.get_mut(&digest).filter(|stored| stored.retention < target)?;
        stored.retention = target;
        self.retained.insert((stored.body.height, digest));
        Some(&stored.body)
    }

    pub fn remove(&mut self, digest: Digest) {
        if let Some(stored) = self.blocks.remove(&digest) {
            self.retained.remove(&(stored.body.height, digest));
        }
    }

    /// Discards the retained blocks up to `height`.
    pub fn prune_blocks(&mut self, height: Height) {
        while let Some(&(oldest_height, digest)) = self.retained.first()
            && oldest_height <= height
        {
            self.remove(digest);
        }
    }
}
