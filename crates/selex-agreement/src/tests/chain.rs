//! Delivery of more final blocks than the backlog keeps in memory.

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use selex_types::limits::MAX_BLOCK_BYTES;
use selex_types::{Digest, Height, ReplicaId, Timestamp};

use crate::BlockId;
use crate::block::BlockBody;
use crate::block_store::BlockStore;
use crate::chain::{Chain, MAX_BACKLOG_BYTES};
use crate::fetcher::collect_response;
use crate::log::{Log, MemoryFiles};

const GENESIS: BlockId = BlockId { height: Height(0), digest: Digest::ZERO, time: Timestamp(0) };
const BLOCK_COUNT: u64 = (MAX_BACKLOG_BYTES / MAX_BLOCK_BYTES) as u64 + 20;

/// Returns full blocks, which share their payload's memory, and the digest of the last.
fn create_blocks() -> (Vec<BlockBody>, Digest) {
    let (payload, mut tip) = (Bytes::from(vec![1; MAX_BLOCK_BYTES]), GENESIS.digest);
    let create_block = |number| {
        let block = BlockBody {
            height: Height(number),
            time: Timestamp(number),
            parent: tip,
            payload: payload.clone(),
        };
        tip = block.compute_digest();
        block
    };
    ((1..=BLOCK_COUNT).map(create_block).collect(), tip)
}

fn create_log() -> Log {
    Log::recover(&mut MemoryFiles::default(), Digest::ZERO, Height(0), StdRng::seed_from_u64(0))
        .unwrap()
        .0
}

fn deliver_blocks(chain: &mut Chain, log: &mut Log) {
    while let Some(block) = chain.deliver_next(log).unwrap() {
        chain.acknowledge_blocks(block.height);
    }
}

#[test]
fn logged_blocks_beyond_the_backlog_limit_are_delivered_without_a_peer() {
    let (blocks, tip) = create_blocks();
    let mut chain = Chain::new(GENESIS, blocks);
    chain.finalize_block(tip);
    deliver_blocks(&mut chain, &mut create_log());
    assert_eq!(chain.get_delivered().height, Height(BLOCK_COUNT));
}

#[test]
fn fetched_blocks_beyond_the_backlog_limit_are_delivered_without_a_checkpoint() {
    let (blocks, tip) = create_blocks();
    let peer_store = BlockStore::from_logged_blocks(blocks);
    let (mut chain, mut log, mut fetch_count) = (Chain::new(GENESIS, Vec::new()), create_log(), 0);
    chain.finalize_block(tip);
    while let Some(fetch) = { chain.list_fetches().next() } {
        assert_eq!(chain.get_first_absent(), Some(fetch.digest));
        fetch_count += 1;
        assert!(fetch_count <= BLOCK_COUNT + 21);
        for block in collect_response(&peer_store, fetch) {
            chain.add_block(ReplicaId(1), block, std::time::Instant::now());
        }
        let is_waiting = |(digest, block): &(Digest, &BlockBody)| {
            block.height > chain.get_delivered().height && chain.store.get(*digest).is_some()
        };
        assert!(
            peer_store.iterate_ancestry(tip).filter(is_waiting).count() * MAX_BLOCK_BYTES
                <= MAX_BACKLOG_BYTES
        );
        deliver_blocks(&mut chain, &mut log);
    }
    assert_eq!(chain.get_delivered().height, Height(BLOCK_COUNT));
    assert!(chain.has_all_blocks());
}
