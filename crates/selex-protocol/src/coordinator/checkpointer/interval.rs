//! Turns the requests between two checkpoints into history chunks and rows of object tables.
//!
//! Jobs add a few blocks at a time, soon after their outcomes are known. Their data is then still in
//! the CPU's cache, and little work remains for the moment at which all replicas reach the cut.

use std::collections::VecDeque;
use std::sync::Arc;

use selex_types::{
    ChunkBuilder, ClientId, Digest, EncodedOutcome, EncodedRequest, HistoryChunk, HistoryPosition,
    HistoryRecord, ObjectEntry, ObjectId, RecordSalt, Sequence, SizeClass, Snapshot, encode,
    get_record_salt, prefetch,
};

use crate::RandomHashMap;
use crate::coordinator::descriptor::{BlockDescriptors, RequestDescriptor};
use crate::coordinator::prefetching::GROUP_LENGTH;
use crate::coordinator::state::Cut;
use crate::coordinator::tracker::RequestLog;

/// Consecutive blocks, and one outcome for each of their requests.
pub(super) struct CompleteBlocks {
    blocks: Vec<Arc<BlockDescriptors>>,
    outcomes: Vec<EncodedOutcome>,
}

/// The final blocks that no [`Interval`] has yet, oldest first.
#[derive(Default)]
pub(super) struct BlockQueue {
    blocks: VecDeque<Arc<BlockDescriptors>>,
    /// How many leading blocks have all their outcomes, and how many requests those have.
    complete_count: usize,
    complete_request_count: usize,
    /// The outcomes of those, and of the leading requests of the next block.
    outcomes: Vec<EncodedOutcome>,
}

impl BlockQueue {
    pub fn push(&mut self, block: Arc<BlockDescriptors>) {
        if !block.requests.is_empty() {
            self.blocks.push_back(block);
        }
    }

    /// Collects the new outcomes up to `last`, which ends a block. Returns whether none is missing.
    pub fn collect_outcomes(&mut self, log: &RequestLog, last: Sequence) -> bool {
        while let Some(block) = self.blocks.get(self.complete_count)
            && block.position.sequence <= last
        {
            let known_count = self.outcomes.len() - self.complete_request_count;
            let first = block.get_first_sequence().0 + known_count as u64;
            for sequence in (first..=block.position.sequence.0).map(Sequence) {
                let Some(outcome) = log[sequence].tally.get_trusted() else { return false };
                self.outcomes.push(outcome.clone());
            }
            self.complete_count += 1;
            self.complete_request_count = self.outcomes.len();
        }
        true
    }

    pub fn get_complete_request_count(&self) -> usize {
        self.complete_request_count
    }

    pub fn take_complete_blocks(&mut self) -> CompleteBlocks {
        let blocks = self.blocks.drain(..std::mem::take(&mut self.complete_count)).collect();
        let outcomes = self.outcomes.drain(..std::mem::take(&mut self.complete_request_count));
        CompleteBlocks { blocks, outcomes: outcomes.collect() }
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
    /// Those that [`Interval::take_chunks`] has not returned.
    pub chunks: Vec<HistoryChunk>,
    /// The size of all its chunks.
    pub byte_count: usize,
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
    /// The position after all full chunks so far, and their size.
    chunks_end: HistoryPosition,
    byte_count: usize,
    records: ChunkBuilder,
    usages: RandomHashMap<ClientId, ClientUsage>,
    writes: Vec<ObjectEntry>,
    sizes: Vec<(ObjectId, SizeClass)>,
}

impl Interval {
    pub fn new(previous: Arc<Snapshot>) -> Self {
        let (chunks, records, usages, writes, sizes) = Default::default();
        let chunks_end = HistoryPosition::from_manifest(previous.manifest());
        Self { previous, chunks, chunks_end, byte_count: 0, records, usages, writes, sizes }
    }

    /// Adds the next blocks, and gives the sessions their results.
    pub(super) fn add_blocks(&mut self, CompleteBlocks { blocks, outcomes }: CompleteBlocks) {
        let mut remaining = &outcomes[..];
        for block in blocks {
            let mut sequence = block.get_first_sequence();
            let salt = get_record_salt(block.position.block_digest);
            for group in block.requests.chunks(GROUP_LENGTH) {
                let outcomes = remaining.split_off(..group.len()).expect("each has an outcome");
                prefetch_records(group, outcomes);
                for (descriptor, outcome) in group.iter().zip(outcomes) {
                    self.add_request(sequence, salt, descriptor, outcome);
                    sequence = sequence.next();
                }
            }
            let chunks = self.records.take_full_chunks(self.chunks_end);
            self.add_chunks(chunks);
        }
    }

    fn add_chunks(&mut self, chunks: Vec<HistoryChunk>) {
        for chunk in chunks {
            self.chunks_end = chunk.range.end;
            self.byte_count += chunk.records.len();
            self.chunks.push(chunk);
        }
    }

    /// Removes the full chunks. Written before the cut, they delay no log's sync with one large write.
    pub fn take_chunks(&mut self) -> Vec<HistoryChunk> {
        std::mem::take(&mut self.chunks)
    }

    fn add_request(
        &mut self,
        sequence: Sequence,
        salt: RecordSalt,
        descriptor: &RequestDescriptor,
        outcome: &EncodedOutcome,
    ) {
        let &RequestDescriptor { block_time: time, running_time, caller, ref request, .. } =
            descriptor;
        // A copy, since a session may retain it for longer than the outcomes beside it.
        descriptor.result_slot.0.get_or_init(|| outcome.copy_result());
        let writes = request.plan.iter_writes().zip(outcome.get_write_digests());
        self.writes.extend(
            writes.map(|(object, &digest)| {
                ObjectEntry::from_digest(object, sequence, Digest(digest))
            }),
        );
        self.sizes.extend(request.plan.iter_sizes(outcome.iter_size_classes()));
        let (full_node, revision) = (request.full_node, request.request.body.get_revision());
        let request = EncodedRequest { revision, bytes: &request.encoding };
        let activated_revision = descriptor.revision.filter_activated().map(|it| it as u8);
        let record = HistoryRecord {
            sequence,
            time,
            caller,
            request,
            outcome,
            running_time,
            full_node,
            activated_revision,
            salt: descriptor.revision.redacts_records().then_some(salt),
        };
        let usage = self.usages.entry(descriptor.account).or_default();
        usage.byte_count += self.records.push_record(record);
        if !descriptor.assignment.executors.is_empty() {
            usage.last_call = Some(sequence);
        }
    }

    /// Builds the snapshot at `cut`, through which the interval has all blocks.
    pub fn build_snapshot(mut self, cut: Cut) -> (BuiltSnapshot, IntervalHistory) {
        let (last_chunks, end) = std::mem::take(&mut self.records).finish(self.chunks_end);
        assert_eq!(end.sequence, cut.position.sequence, "the records end at the cut");
        self.add_chunks(last_chunks);
        let Self { previous, chunks, byte_count, usages, writes, sizes, .. } = self;
        let mut usages = Vec::from_iter(usages);
        usages.sort_unstable_by_key(|&(client, _)| client);
        let tables = cut.client_tables.into_iter();
        let tables: Vec<_> = tables.map(|(index, table)| (index, encode(&table))).collect();
        let session_bytes = tables.iter().map(|(_, table)| table.len()).sum();
        let rows = previous.add_size_classes(writes, sizes);
        let snapshot =
            previous.create_successor(cut.position, end.digest, cut.control, rows, tables).into();
        (
            BuiltSnapshot { previous, snapshot, session_bytes },
            IntervalHistory { chunks, byte_count, usages },
        )
    }
}

/// Prefetches what [`Interval::add_request`] reads, one level of pointers at a time.
fn prefetch_records(descriptors: &[RequestDescriptor], outcomes: &[EncodedOutcome]) {
    for (descriptor, outcome) in descriptors.iter().zip(outcomes) {
        prefetch(&*descriptor.request);
        prefetch(&*descriptor.result_slot.0);
        prefetch(outcome.get_bytes());
    }
    for RequestDescriptor { request, .. } in descriptors {
        prefetch(&request.plan.accesses[..]);
        prefetch(&request.encoding[..]);
    }
}
