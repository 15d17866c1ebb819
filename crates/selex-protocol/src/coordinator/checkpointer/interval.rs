//! Turns the requests between two checkpoints into history chunks and rows of object tables.
//!
//! Jobs add a few blocks at a time, soon after their outcomes are known. Their data is then still in
//! the CPU's cache, and little work remains for the moment at which all replicas reach the cut.

use std::collections::VecDeque;
use std::sync::Arc;

use selex_types::{
    ChunkBuilder, ClientId, HistoryChunk, HistoryPosition, HistoryRecord, ObjectEntry, ObjectId,
    Sequence, SizeClass, Snapshot, encode,
};

use crate::RandomHashMap;
use crate::coordinator::descriptor::{BlockDescriptors, RequestDescriptor};
use crate::coordinator::prefetching::GROUP_LENGTH;
use crate::coordinator::state::Cut;
use crate::coordinator::tracker::prefetch_history;

/// The final blocks that no [`Interval`] has yet, oldest first.
#[derive(Default)]
pub(super) struct BlockQueue {
    blocks: VecDeque<Arc<BlockDescriptors>>,
    /// How many leading blocks have all their outcomes, and how many requests those have.
    complete_count: usize,
    complete_request_count: usize,
    /// How many leading requests of the next block have theirs.
    known_count: usize,
}

impl BlockQueue {
    pub fn push(&mut self, block: Arc<BlockDescriptors>) {
        if !block.requests.is_empty() {
            self.blocks.push_back(block);
        }
    }

    /// Counts the new outcomes up to `last`, which ends a block. Returns whether none is missing.
    pub fn count_outcomes(&mut self, last: Sequence) -> bool {
        while let Some(block) = self.blocks.get(self.complete_count)
            && block.position.sequence <= last
        {
            let requests = block.requests[self.known_count..].iter();
            self.known_count += requests.take_while(|it| it.outcome.get().is_some()).count();
            if self.known_count < block.requests.len() {
                return false;
            }
            self.complete_count += 1;
            self.complete_request_count += std::mem::take(&mut self.known_count);
        }
        true
    }

    pub fn get_complete_request_count(&self) -> usize {
        self.complete_request_count
    }

    pub fn take_complete_blocks(&mut self) -> Vec<Arc<BlockDescriptors>> {
        self.complete_request_count = 0;
        self.blocks.drain(..std::mem::take(&mut self.complete_count)).collect()
    }
}

/// One client's part in an interval's history.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ClientUsage {
    pub byte_count: usize,
    /// Its last request that the service has executed.
    pub last_call: Option<Sequence>,
}

/// The history between two checkpoints.
#[derive(Debug)]
pub(crate) struct IntervalHistory {
    pub chunks: Vec<HistoryChunk>,
    /// In order of client.
    pub usages: Vec<(ClientId, ClientUsage)>,
}

/// The snapshot that follows `previous`.
#[derive(Debug)]
pub(crate) struct BuiltSnapshot {
    pub previous: Arc<Snapshot>,
    pub snapshot: Arc<Snapshot>,
    /// The size of the client tables that it does not share with `previous`.
    pub session_bytes: usize,
}

/// What the checkpoint after `previous` needs of the requests since then.
#[derive(Debug)]
pub(crate) struct Interval {
    pub previous: Arc<Snapshot>,
    chunks: Vec<HistoryChunk>,
    /// The records after `chunks`.
    records: ChunkBuilder,
    usages: RandomHashMap<ClientId, ClientUsage>,
    writes: Vec<ObjectEntry>,
    sizes: Vec<(ObjectId, SizeClass)>,
}

impl Interval {
    pub fn new(previous: Arc<Snapshot>) -> Self {
        let (chunks, records, usages, writes, sizes) = Default::default();
        Self { previous, chunks, records, usages, writes, sizes }
    }

    /// Adds the next `blocks`, all of whose outcomes are known.
    pub fn add_blocks(&mut self, blocks: &[Arc<BlockDescriptors>]) {
        for block in blocks {
            let mut sequence = block.get_first_sequence();
            for group in block.requests.chunks(GROUP_LENGTH) {
                prefetch_history(group);
                for descriptor in group {
                    self.add_request(sequence, descriptor);
                    sequence = sequence.next();
                }
            }
            let chunks = self.records.take_full_chunks(self.get_chunks_end());
            self.chunks.extend(chunks);
        }
    }

    fn add_request(&mut self, sequence: Sequence, descriptor: &RequestDescriptor) {
        let &RequestDescriptor { block_time: time, running_time, caller, ref request, .. } =
            descriptor;
        let outcome = &**descriptor.outcome.get().expect("the block's outcomes are known");
        let writes = request.plan.iter_writes().zip(&outcome.write_digests);
        self.writes.extend(
            writes.map(|(object, &digest)| ObjectEntry::from_digest(object, sequence, digest)),
        );
        self.sizes.extend(outcome.iter_sizes(&request.plan));
        let (full_node, request) = (request.full_node, &request.request);
        let record =
            HistoryRecord { sequence, time, caller, request, outcome, running_time, full_node };
        let usage = self.usages.entry(descriptor.account).or_default();
        usage.byte_count += self.records.push_record(record);
        if !descriptor.assignment.executors.is_empty() {
            usage.last_call = Some(sequence);
        }
    }

    fn get_chunks_end(&self) -> HistoryPosition {
        let base = HistoryPosition::from_manifest(self.previous.manifest());
        self.chunks.last().map_or(base, |chunk| chunk.range.end)
    }

    /// Builds the snapshot at `cut`, through which the interval has all blocks.
    pub fn build_snapshot(self, cut: Cut) -> (BuiltSnapshot, IntervalHistory) {
        let base = self.get_chunks_end();
        let Self { previous, mut chunks, records, usages, writes, sizes } = self;
        let (last_chunks, end) = records.finish(base);
        assert_eq!(end.sequence, cut.position.sequence, "the records end at the cut");
        chunks.extend(last_chunks);
        let mut usages = Vec::from_iter(usages);
        usages.sort_unstable_by_key(|&(client, _)| client);
        let tables = cut.client_tables.into_iter();
        let tables: Vec<_> = tables.map(|(index, table)| (index, encode(&table))).collect();
        let session_bytes = tables.iter().map(|(_, table)| table.len()).sum();
        let rows = previous.add_size_classes(writes, sizes);
        let snapshot =
            previous.create_successor(cut.position, end.digest, cut.control, rows, tables).into();
        (BuiltSnapshot { previous, snapshot, session_bytes }, IntervalHistory { chunks, usages })
    }
}
