//! The final chain, and its delivery.
//!
//! A finalization names one digest. The parent links of that block identify every final block
//! before it, so catching up needs no further certificate and trusts no peer's claim of a height.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use selex_types::limits::{MAX_BLOCK_BYTES, MEMBERSHIP_ACTIVATION_DELAY};
use selex_types::{Block, Digest, Height, ReplicaId};

use crate::block::BlockBody;
use crate::block_store::BlockStore;
use crate::fetcher::Fetch;
use crate::log::Log;
use crate::{BlockId, DELIVERY_WINDOW, Error};

/// Bytes of final blocks that may wait for delivery and are not in the log. Beyond it, the newest are
/// evicted, and fetched again when delivery nears them. No checkpoint may cover them yet.
pub const MAX_BACKLOG_BYTES: usize = 1 << 30;
/// An evicted block is fetched once it is this near to delivery. That many fit in the backlog.
const REFETCH_DISTANCE: u64 = (MAX_BACKLOG_BYTES / MAX_BLOCK_BYTES / 2) as u64;
/// Finalized digests without a block that are remembered, and gaps that are fetched at once.
const MAX_FETCH_COUNT: usize = 4;

pub struct Chain {
    pub store: BlockStore,
    delivered: BlockId,
    acknowledged_height: Height,
    /// The undelivered final blocks that have arrived. All but the `evicted` are in the store.
    backlog: BTreeMap<Height, BlockId>,
    /// The sizes of those in the store that were not in the log when they became final.
    evictable: BTreeMap<Height, usize>,
    evictable_bytes: usize,
    evicted: BTreeMap<Height, Digest>,
    /// The highest absent block of each gap in the backlog.
    gaps: BTreeMap<Height, Digest>,
    /// Finalized digests whose blocks, and so heights, are unknown. Oldest first.
    unresolved: VecDeque<Digest>,
}

/// The path from the last delivered block to `tip`.
pub struct Ancestry {
    pub tip: BlockId,
    /// Oldest first. It is empty if `tip` is the last delivered block.
    pub blocks: Vec<Block>,
}

impl Chain {
    pub fn new(start: BlockId, logged_blocks: Vec<BlockBody>) -> Self {
        Self {
            store: BlockStore::from_logged_blocks(logged_blocks),
            delivered: start,
            acknowledged_height: start.height,
            backlog: BTreeMap::new(),
            evictable: BTreeMap::new(),
            evictable_bytes: 0,
            evicted: BTreeMap::new(),
            gaps: BTreeMap::new(),
            unresolved: VecDeque::new(),
        }
    }

    /// Accepts any block from a peer or the local proposer, and returns its digest.
    pub fn add_block(&mut self, sender: ReplicaId, block: BlockBody, now: Instant) -> Digest {
        let digest = block.compute_digest();
        self.add_hashed_block(sender, digest, block, now);
        digest
    }

    /// Does the same for a block whose `digest` the caller has computed.
    pub fn add_hashed_block(
        &mut self,
        sender: ReplicaId,
        digest: Digest,
        block: BlockBody,
        now: Instant,
    ) {
        let fills_gap =
            self.gaps.get(&block.height).or(self.evicted.get(&block.height)) == Some(&digest);
        self.store.insert_candidate(sender, digest, block, now);
        if let Some(index) = self.unresolved.iter().position(|&other| other == digest) {
            self.unresolved.drain(..=index);
            self.extend_backlog(digest);
        } else if fills_gap {
            self.extend_backlog(digest);
        }
    }

    /// Records that the block `digest` is final.
    pub fn finalize_block(&mut self, digest: Digest) {
        if digest == self.delivered.digest || self.store.get(digest).is_some() {
            self.unresolved.clear();
            self.extend_backlog(digest);
        } else if !self.unresolved.contains(&digest) {
            self.unresolved.push_back(digest);
            if self.unresolved.len() > MAX_FETCH_COUNT {
                self.unresolved.pop_front();
            }
        }
    }

    /// Adds the final block `digest` and its ancestors, down to a known block or a gap.
    fn extend_backlog(&mut self, mut digest: Digest) {
        while let Some(block) = self.store.get(digest)
            && self.is_needed(block.height)
        {
            let (id, parent, size) = (block.to_id(digest), block.parent, block.get_memory_bytes());
            self.store.retain_block(digest);
            self.gaps.remove(&id.height);
            self.evicted.remove(&id.height);
            self.backlog.insert(id.height, id);
            // After a stop of all replicas, the logs have the only copies.
            if !self.store.is_logged(digest) {
                self.evictable.insert(id.height, size);
                self.evictable_bytes += size;
            }
            let parent_height = Height(id.height.0 - 1);
            if parent_height > self.delivered.height && !self.backlog.contains_key(&parent_height) {
                self.gaps.insert(parent_height, parent);
            }
            digest = parent;
        }
        while self.evictable_bytes > MAX_BACKLOG_BYTES
            && let Some((height, size)) = self.evictable.pop_last()
        {
            let digest = self.backlog[&height].digest;
            self.evictable_bytes -= size;
            self.store.remove(digest);
            self.evicted.insert(height, digest);
        }
    }

    fn is_needed(&self, height: Height) -> bool {
        height > self.delivered.height
            && (!self.backlog.contains_key(&height) || self.evicted.contains_key(&height))
    }

    fn pop_backlog(&mut self) -> Option<BlockId> {
        let (height, id) = self.backlog.pop_first()?;
        self.evictable_bytes -= self.evictable.remove(&height).unwrap_or(0);
        self.evicted.remove(&height);
        Some(id)
    }

    /// Returns the first consecutive evicted blocks within [`REFETCH_DISTANCE`].
    fn find_refetch(&self) -> Option<Fetch> {
        let limit = Height(self.delivered.height.0 + REFETCH_DISTANCE);
        let limit = self.gaps.keys().next().map_or(limit, |&gap| gap.min(limit));
        let first_height = self.evicted.keys().next()?.0;
        let blocks = (1..).zip(self.evicted.range(..=limit));
        let (block_count, (_, &digest)) = blocks
            .take_while(|(count, (height, _))| height.0 + 1 == first_height + count)
            .last()?;
        Some(Fetch { digest, block_count })
    }

    /// Returns the next block for the application, and logs it for delivery after a restart.
    pub fn deliver_next(&mut self, log: &mut Log) -> Result<Option<Block>, Error> {
        let height = self.delivered.height.next();
        if height.0 > self.acknowledged_height.0 + DELIVERY_WINDOW || self.is_needed(height) {
            return Ok(None);
        }
        let id = self.pop_backlog().expect("the backlog has the next height");
        self.store.persist_block(id.digest, log);
        let block = self.store.get(id.digest).expect("the store retains the backlog");
        if block.parent != self.delivered.digest {
            let (expected, actual) = (self.delivered.digest, block.parent);
            return Err(Error::ChainMismatch { height, expected, actual });
        }
        self.delivered = id;
        Ok(Some(block.to_block(id.digest)))
    }

    pub fn acknowledge_blocks(&mut self, height: Height) {
        self.acknowledged_height = self.acknowledged_height.max(height.min(self.delivered.height));
    }

    pub fn skip_to(&mut self, block: BlockId) {
        if block.height > self.delivered.height {
            self.delivered = block;
            self.gaps.retain(|&height, _| height > block.height);
            self.unresolved.retain(|&digest| digest != block.digest);
            while self.backlog.keys().next().is_some_and(|&height| height <= block.height) {
                self.pop_backlog();
            }
        }
        self.acknowledge_blocks(block.height);
    }

    pub fn prune_blocks(&mut self, height: Height, log: &mut Log) {
        let height = height.min(self.delivered.height);
        self.store.prune_blocks(height);
        log.prune_files(height);
    }

    /// Returns the path to `tip`. Fails, with the blocks to fetch if that would help, if `tip` is
    /// not a descendant of the last delivered block, or is too far ahead of it for a vote.
    pub fn get_ancestry(&self, tip: Digest) -> Result<Ancestry, Option<Fetch>> {
        let mut blocks: Vec<Block> = Vec::new();
        let mut digest = tip;
        while digest != self.delivered.digest {
            let expected_height = blocks.last().map(|child| child.height.0 - 1);
            let Some(block) = self.store.get(digest) else {
                let block_count =
                    expected_height.map_or(1, |height| height - self.delivered.height.0);
                return Err((block_count > 0).then_some(Fetch { digest, block_count }));
            };
            let distance = block.height.0.saturating_sub(self.delivered.height.0);
            if !(1..=MEMBERSHIP_ACTIVATION_DELAY).contains(&distance)
                || expected_height.is_some_and(|height| height != block.height.0)
            {
                return Err(None);
            }
            blocks.push(block.to_block(digest));
            digest = block.parent;
        }
        let tip = self.store.get(tip).map_or(self.delivered, |block| block.to_id(tip));
        blocks.reverse();
        Ok(Ancestry { tip, blocks })
    }

    /// Returns the absent final blocks.
    pub fn list_fetches(&self) -> impl Iterator<Item = Fetch> {
        let gaps = self.gaps.iter().take(MAX_FETCH_COUNT).map(|(&height, &digest)| {
            let below = self.backlog.range(..height).next_back().map(|(&below, _)| below);
            let floor = below.unwrap_or(self.delivered.height);
            Fetch { digest, block_count: height.0 - floor.0 }
        });
        self.unresolved
            .iter()
            .map(|&digest| Fetch { digest, block_count: 1 })
            .chain(self.find_refetch())
            .chain(gaps)
    }

    /// Returns the absent block that delivery waits for, or the nearest known descendant of it.
    pub fn get_first_absent(&self) -> Option<Digest> {
        let gap = self.gaps.values().next().or(self.unresolved.back()).copied();
        self.find_refetch().map(|fetch| fetch.digest).or(gap)
    }

    pub fn has_all_blocks(&self) -> bool {
        self.gaps.is_empty() && self.evicted.is_empty()
    }

    /// Returns the final block at `height`, if it is the last delivered one or in the backlog.
    pub fn find_final_block(&self, height: Height) -> Option<BlockId> {
        let undelivered = self.backlog.get(&height).copied();
        undelivered.or((height == self.delivered.height).then_some(self.delivered))
    }

    pub fn get_delivered(&self) -> BlockId {
        self.delivered
    }

    pub fn get_finalized_height(&self) -> Height {
        self.backlog.keys().next_back().copied().unwrap_or(self.delivered.height)
    }

    /// Returns the highest block whose membership is certain: the application has applied every
    /// block that could change it.
    pub fn get_voting_limit(&self) -> Height {
        Height(self.acknowledged_height.0 + MEMBERSHIP_ACTIVATION_DELAY)
    }

    /// Returns whether this replica is too far behind to lead a whole term.
    pub fn is_behind(&self) -> bool {
        let unapplied_count = self.get_finalized_height().0 - self.acknowledged_height.0;
        !self.has_all_blocks() || unapplied_count > MEMBERSHIP_ACTIVATION_DELAY / 2
    }
}
