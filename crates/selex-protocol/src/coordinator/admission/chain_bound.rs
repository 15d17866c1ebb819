//! An upper bound on the chains of dependent writes, which needs no table of all written objects.
//!
//! No chain is longer than the sum of each block's longest one. Within a block, objects share the slots
//! of an array that fits into the CPU's first cache, which can only lengthen a chain.

use std::collections::VecDeque;

use selex_types::{ObjectId, Plan};

const SLOT_BITS: u32 = 12;

/// Counts the blocks since the bound was created.
#[derive(Clone, Copy, Default)]
pub(super) struct BlockNumber(usize);

#[derive(Default)]
struct BlockChains {
    longest_us: u64,
    unfinished_count: usize,
}

#[derive(Default)]
pub(super) struct ChainBound {
    /// The longest chain of the last block that ends in a write of each slot. Empty before its first write.
    chains_us: Vec<u32>,
    blocks: VecDeque<BlockChains>,
    first_block: BlockNumber,
    bound_us: u64,
    write_count: usize,
}

impl ChainBound {
    pub fn get_bound_us(&self) -> u64 {
        self.bound_us
    }

    pub fn count_writes(&self) -> usize {
        self.write_count
    }

    /// Counts the blocks from the first one with an unfinished write on.
    pub fn count_blocks(&self) -> usize {
        self.blocks.len()
    }

    pub fn begin_block(&mut self) {
        self.chains_us.clear();
    }

    pub fn clear(&mut self) {
        self.begin_block();
        self.blocks.clear();
        (self.bound_us, self.write_count) = (0, 0);
    }

    pub fn add_write(&mut self, plan: &Plan, cost_us: u64) -> BlockNumber {
        if self.chains_us.is_empty() || self.blocks.is_empty() {
            self.chains_us.resize(1 << SLOT_BITS, 0);
            self.blocks.push_back(BlockChains::default());
        }
        let waits_us = plan.accesses.iter().map(|access| self.chains_us[get_slot(access.object)]);
        let chain_us = u64::from(waits_us.max().unwrap_or(0)) + cost_us;
        for object in plan.iter_writes() {
            self.chains_us[get_slot(object)] = chain_us.try_into().unwrap_or(u32::MAX);
        }
        let block = self.blocks.back_mut().expect("a block was begun");
        self.bound_us += chain_us.saturating_sub(block.longest_us);
        block.longest_us = block.longest_us.max(chain_us);
        block.unfinished_count += 1;
        self.write_count += 1;
        BlockNumber(self.first_block.0 + self.blocks.len() - 1)
    }

    pub fn remove_write(&mut self, number: BlockNumber) {
        let block = &mut self.blocks[number.0 - self.first_block.0];
        block.unfinished_count -= 1;
        self.write_count -= 1;
        if block.unfinished_count == 0 {
            self.bound_us -= std::mem::take(&mut block.longest_us);
            while self.blocks.pop_front_if(|block| block.unfinished_count == 0).is_some() {
                self.first_block.0 += 1;
            }
        }
    }
}

/// All nodes of a table have one slot, so the bound also limits a table's unfinished writes.
fn get_slot(object: ObjectId) -> usize {
    let ObjectId(bits) = if object.is_table_node() { object.get_root_node() } else { object };
    ((bits ^ bits >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (u64::BITS - SLOT_BITS)) as usize
}
