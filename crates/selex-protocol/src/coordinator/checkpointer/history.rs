//! The most recent checkpointed requests and outcomes, for archivers and for peers that lag.

use std::collections::VecDeque;
use std::time::Duration;

use selex_types::limits::SYNC_CHUNK_BYTES;
use selex_types::{
    Digest, HistoryRecord, Outcome, Receipt, Request, Sequence, Timestamp, append_encoded, decode,
    extend_history_digest,
};

const MAX_HISTORY_AGE: Duration = Duration::from_secs(60);
const MAX_HISTORY_BYTES: usize = 128 << 20;

/// The encoded records between two checkpoints.
#[derive(Debug)]
pub(crate) struct Segment {
    first: Sequence,
    bytes: Vec<u8>,
    /// Where each record starts, then where the last one ends.
    offsets: Vec<usize>,
}

impl Segment {
    pub fn new(first: Sequence) -> Self {
        Self { first, bytes: Vec::new(), offsets: vec![0] }
    }

    /// Returns an empty segment that follows this one. It has capacity for a few more bytes, so
    /// that the protocol thread seldom has to reallocate it.
    pub fn create_successor(&self) -> Self {
        let mut successor = Self::new(self.get_next_sequence());
        successor.bytes.reserve(self.bytes.len() + self.bytes.len() / 8);
        successor
    }

    pub fn get_next_sequence(&self) -> Sequence {
        Sequence(self.first.0 + self.offsets.len() as u64 - 1)
    }

    pub fn push(&mut self, record: HistoryRecord<&Request, &Outcome>) {
        append_encoded(&mut self.bytes, &record);
        self.offsets.push(self.bytes.len());
    }

    pub fn shrink_to_fit(&mut self) {
        self.bytes.shrink_to_fit();
    }

    /// Returns `history_digest` extended with every record.
    pub fn extend_digest(&self, history_digest: Digest) -> Digest {
        let records = self.offsets.windows(2).map(|range| &self.bytes[range[0]..range[1]]);
        records.fold(history_digest, extend_history_digest)
    }

    fn get_encoded(&self, sequence: Sequence) -> Option<&[u8]> {
        let index = sequence.0.checked_sub(self.first.0)? as usize;
        let &[start, end] = self.offsets.get(index..)?.first_chunk()?;
        Some(&self.bytes[start..end])
    }
}

/// Consecutive segments, each with the time of its checkpoint.
#[derive(Default)]
pub(crate) struct History {
    segments: VecDeque<(Timestamp, Segment)>,
    byte_count: usize,
}

impl History {
    pub fn push(&mut self, time: Timestamp, segment: Segment) {
        while let Some((_, oldest)) = self.segments.pop_front_if(|(oldest_time, _)| {
            self.byte_count > MAX_HISTORY_BYTES
                || time.duration_since(*oldest_time) > MAX_HISTORY_AGE
        }) {
            self.byte_count -= oldest.bytes.len();
        }
        self.byte_count += segment.bytes.len();
        self.segments.push_back((time, segment));
    }

    pub fn get_oldest_sequence(&self) -> Option<Sequence> {
        self.segments.front().map(|(_, segment)| segment.first)
    }

    pub fn create_receipt(&self, sequence: Sequence) -> Option<Receipt> {
        let HistoryRecord { request, outcome, .. }: HistoryRecord =
            decode(self.get_encoded(sequence)?).ok()?;
        Some(Receipt { sequence, request_digest: request.compute_digest(), outcome, worker: None })
    }

    /// Returns about one chunk of consecutive records from `first` through `last`.
    pub fn read_records(&self, first: Sequence, last: Sequence) -> Vec<HistoryRecord> {
        let mut byte_count = 0;
        let encoded = (first.0..=last.0).map_while(|sequence| {
            let bytes =
                self.get_encoded(Sequence(sequence)).filter(|_| byte_count < SYNC_CHUNK_BYTES)?;
            byte_count += bytes.len();
            decode(bytes).ok()
        });
        encoded.collect()
    }

    fn get_encoded(&self, sequence: Sequence) -> Option<&[u8]> {
        let count = self.segments.partition_point(|(_, segment)| segment.first <= sequence);
        self.segments.get(count.checked_sub(1)?)?.1.get_encoded(sequence)
    }
}
